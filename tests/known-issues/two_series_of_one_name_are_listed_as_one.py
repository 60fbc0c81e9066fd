"""Two directories have interviews with different people, one numbered 1 and 2, and the other 4 and
5. A search lists them as one series that lacks episode 3.

CONTROL=1 numbers both from 1.
"""

import sys

from lib.nodes import IS_CONTROL, Node, connect_line, log, wait_until, write_file

holder, listener = Node("holder").start(), Node("listener").start()
connect_line(holder, Node("relay").start(), listener)
for directory, numbers in (("Иванов", (1, 2)), ("Петров", (1, 2) if IS_CONTROL else (4, 5))):
    for number in numbers:
        write_file(f"{holder.share}/{directory}/Интервью {number}.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]


def read_order():
    lines = listener.read_stream("search", {"query": "интервью", "progress": True})
    return next((line["order"] for line in lines if len(line.get("order", [])) == 4), None)


order = wait_until(read_order, 60)
assert order, "the searches do not find every file"
gaps = [item["gap"] for item in order if item["gap"]]
log("gaps:", gaps)
sys.exit(3 if gaps else 0)
