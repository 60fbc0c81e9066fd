"""A node with `relay = false` has two entries, and the active one is cut off. A search finds a file
through the other, but its repetition is complete and empty. CONTROL=1 connects the two sides.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, connect_nodes, log, write_file

searcher = Node("searcher", relay=False).start()
active = Node("active", upload_limit_kbit=20_000).start()
standby = Node("standby", upload_limit_kbit=3000).start()
friend, holder = Node("friend").start(), Node("holder").start()
connect_line(friend, active, searcher, standby, holder)
if IS_CONTROL:
    connect_nodes((friend, holder))
write_file(f"{holder.share}/interview.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(20)
assert searcher.call("GET", "status")["active_entry"] == active.name
searches = [searcher.search("interview") for _ in range(2)]
outcomes = [(len(results), progress["state"]) for results, progress in searches]
log(outcomes)
sys.exit(3 if (0, "complete") in outcomes else 0)
