"""A relay with an uplink of 800 kbit/s passes almost no search over a link with a round trip of 1.3
s, although the network is idle.

Five nodes form a line. Only the link from the middle relay toward the holder is delayed. With
CONTROL=1 that relay sends 20,000 kbit/s over the same link.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.delay import start_delay_line, start_delayed_node
from lib.nodes import IS_CONTROL, connect_line, log, write_file

ONE_WAY_DELAY_S, DELAYED_INDEXES, SEARCH_COUNT = 0.65, {3, 4}, 40


def search_recording(index):
    time.sleep(index / 4)
    results, progress = searcher.search(f"recording {1000 + index}", timeout_s=20)
    return len(results), progress["state"]


start_delay_line(ONE_WAY_DELAY_S, DELAYED_INDEXES)
limits_kbit = [20_000, 20_000, 20_000 if IS_CONTROL else 800, 20_000, 20_000]
nodes = [start_delayed_node(index, limit_kbit) for index, limit_kbit in enumerate(limits_kbit, 1)]
connect_line(*nodes)
searcher, holder = nodes[0], nodes[-1]
for index in range(SEARCH_COUNT):
    write_file(f"{holder.share}/recording {1000 + index}.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
searcher.search("announcements of the rates")
time.sleep(15)
with ThreadPoolExecutor(SEARCH_COUNT) as pool:
    outcomes = collections.Counter(pool.map(search_recording, range(SEARCH_COUNT)))
log("searches by their number of results and their state:", dict(outcomes))
sys.exit(3 if outcomes[0, "complete"] > SEARCH_COUNT / 2 else 0)
