"""A search for `путч 19 августа 1991` misses `Путч 19-21 августа 1991.mp3`, although the name has
every word. Only the last day of a range, and the first number of `выпуски 12, 13`, is read as a
value.

CONTROL=1 searches for those.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, log, write_file

holder, listener = Node("holder").start(), Node("listener").start()
connect_line(holder, Node("relay").start(), listener)
for name in ("Путч 19-21 августа 1991", "Штурм 3 и 4 октября 1993", "Хроника выпуски 12, 13"):
    write_file(f"{holder.share}/{name}.mp3", 1000)
assert holder.add_share()["is_done"]
time.sleep(2)
if IS_CONTROL:
    queries = ["путч 21 августа 1991", "штурм 4 октября 1993", "хроника выпуск 12"]
else:
    queries = ["путч 19 августа 1991", "штурм 3 октября 1993", "хроника выпуск 13"]
hit_counts = {query: len(listener.search(query)[0]) for query in queries}
log(hit_counts)
sys.exit(0 if all(hit_counts.values()) else 3)
