"""A node that is on no route is killed. A search 0.5 s later is `complete`, and lacks the file of
an online holder whose entry had no other friend.

CONTROL=1 kills no node.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, run_checked, wait_until, write_file

searcher, holder, entry, bystander, other_holder = (
    Node(name).start() for name in ("searcher", "holder", "entry", "bystander", "other_holder")
)
connect_nodes((holder, entry), (holder, searcher), (entry, bystander), (holder, other_holder))
run_checked(holder, "entry", "remove", "searcher")
for node in (holder, other_holder):
    write_file(f"{node.share}/interview of {node.name}.mp3", 1000)
    assert node.add_share(accepts_flagged=True)["is_done"]
assert wait_until(lambda: len(searcher.search("interview")[0]) == 2, 60), (
    "the first searches do not find both files"
)
if not IS_CONTROL:
    bystander.kill()
time.sleep(0.5)
results, progress = searcher.search("interview mp3")
log(len(results), "of 2 results;", progress["state"])
sys.exit(3 if len(results) < 2 and progress["state"] == "complete" else 0)
