"""A holder on 256 kbit/s has 9 files with one word, which is searched for 20 times a second. No
node fails, and some of the lists are `complete` and lack files.

CONTROL=1 searches once in 2 s.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until, write_file

FILE_COUNT, SEARCHER_COUNT, DURATION_S = 9, 4, 10
SEARCH_INTERVAL_S = 2 if IS_CONTROL else 1 / 20
SEARCH_COUNT = round(DURATION_S / SEARCH_INTERVAL_S)


def run_search(index):
    time.sleep(index * SEARCH_INTERVAL_S)
    results, progress = searchers[index % SEARCHER_COUNT].search("interview")
    return len(results), progress["state"]


holder, relay = Node("holder", upload_limit_kbit=256).start(), Node("relay").start()
searchers = [Node(f"searcher{index}").start() for index in range(SEARCHER_COUNT)]
connect_nodes(*((relay, node) for node in (holder, *searchers)))
for index in range(1, FILE_COUNT + 1):
    write_file(f"{holder.share}/interview {index}.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
assert wait_until(lambda: run_search(0)[0] == FILE_COUNT, 60), (
    "the first searches do not find every file"
)
with ThreadPoolExecutor(SEARCH_COUNT) as pool:
    outcomes = list(pool.map(run_search, range(SEARCH_COUNT)))
log("searches by their number of results and their state:", collections.Counter(outcomes))
wrong_count = sum(count < FILE_COUNT and state == "complete" for count, state in outcomes)
sys.exit(3 if wrong_count else 0)
