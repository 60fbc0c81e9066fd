"""A node with `relay = false` has two entries. The active one is cut off from the network, together
with one of its friends. A minute later, a search is `complete` and empty, although the other entry
reaches the holder.

CONTROL=1 cuts off the other entry.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until, write_file

searcher, holder = Node("searcher", relay=False).start(), Node("holder").start()
entries = [Node(f"entry{index}").start() for index in range(2)]
for entry in entries:
    connect_nodes(
        (entry, searcher), (entry, holder), (entry, Node(f"friend_of_{entry.name}").start())
    )
write_file(f"{holder.share}/interview.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
assert wait_until(lambda: searcher.search("interview")[0], 60), "the first searches find nothing"
active_name = searcher.call("GET", "status")["active_entry"]
cut_entry = next(entry for entry in entries if (entry.name == active_name) != IS_CONTROL)
holder.call("POST", "friends/remove", {"name": cut_entry.name})
time.sleep(60)
results, progress = searcher.search("interview mp3")
log(
    f"{cut_entry.name} is cut off, and {searcher.call('GET', 'status')['active_entry']} is active;",
    len(results),
    "results,",
    progress["state"],
)
sys.exit(3 if not results and progress["state"] == "complete" else 0)
