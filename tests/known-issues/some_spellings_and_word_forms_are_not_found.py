"""`студентов` does not find `Студент`, whose capital may be a first name's.

CONTROL=1 searches for `студента`.
"""

import sys

from lib.nodes import IS_CONTROL, Node, connect_line, log, wait_until, write_file

holder, listener = Node("holder").start(), Node("listener").start()
connect_line(holder, Node("relay").start(), listener)
for name in ("Sakharov", "Студент"):
    write_file(f"{holder.share}/{name}.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
assert wait_until(lambda: len(listener.search("mp3")[0]) == 2, 60), (
    "the searches do not find both files"
)
queries = ("студента",) if IS_CONTROL else ("студентов",)
result_counts = {query: len(listener.search(query)[0]) for query in queries}
log(result_counts)
sys.exit(0 if all(result_counts.values()) else 3)
