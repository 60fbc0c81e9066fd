"""Both entries of a node are offline. It finds nothing, although a third friend is online and
reaches the holder.

CONTROL=1 makes that friend an entry.
"""

import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, get_friend, log, wait_until, write_file

searcher, holder, friend = Node("searcher").start(), Node("holder").start(), Node("friend").start()
entries = [Node(f"entry{index}").start() for index in range(2)]
connect_nodes((friend, holder), *((entry, searcher) for entry in entries), (friend, searcher))
if IS_CONTROL:
    searcher.call("POST", "entries/add", {"name": "friend"})
write_file(f"{holder.share}/interview.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
assert wait_until(lambda: searcher.search("interview")[0], 60), "the first searches find nothing"
for entry in entries:
    entry.kill(signal.SIGTERM)
time.sleep(20)
assert get_friend(searcher, "friend")["online"], "the third friend is offline"
results, progress = searcher.search("interview mp3", timeout_s=20)
log(len(results), "results,", progress["state"])
sys.exit(0 if results else 3)
