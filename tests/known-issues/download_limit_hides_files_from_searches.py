"""A holder with `download_limit_kbit = 16` misses many searches for its file while the network has
160 searches a second. Those lists are `complete` and empty.

CONTROL=1 has no limit.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until, write_file

SEARCHES_PER_S, DURATION_S, SEARCHER_COUNT, PROBE_COUNT = 160, 40, 4, 10


def send_unrelated_searches(searcher):
    """Reads no response, since only the queries matter."""
    start_time = time.time()
    for index in range(DURATION_S * SEARCHES_PER_S // SEARCHER_COUNT):
        time.sleep(max(0, start_time + index * SEARCHER_COUNT / SEARCHES_PER_S - time.time()))
        responses.append(
            searcher.open_request(
                "POST", "search", {"query": f"{searcher.name} {index}", "timeout_s": 2}
            )
        )


def search_recording(index):
    time.sleep(20 + index)
    results, progress = listener.search(f"recording {1000 + index}")
    return len(results), progress["state"]


responses = collections.deque(maxlen=300)
holder = Node("holder", relay=False, download_limit_kbit=0 if IS_CONTROL else 16).start()
entry, listener = Node("entry").start(), Node("listener").start()
searchers = [Node(f"searcher{index}").start() for index in range(SEARCHER_COUNT)]
connect_nodes(*((entry, node) for node in (holder, listener, *searchers)))
for index in range(PROBE_COUNT):
    write_file(f"{holder.share}/recording {1000 + index}.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
assert wait_until(lambda: listener.search("recording 1000")[0], 60), (
    "the first searches find nothing"
)
with ThreadPoolExecutor(SEARCHER_COUNT + PROBE_COUNT) as pool:
    senders = [pool.submit(send_unrelated_searches, searcher) for searcher in searchers]
    outcomes = collections.Counter(pool.map(search_recording, range(PROBE_COUNT)))
for sender in senders:
    sender.result()
log("searches by their number of results and their state:", dict(outcomes))
sys.exit(3 if outcomes[0, "complete"] >= 3 else 0)
