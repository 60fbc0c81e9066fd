"""Daily recordings are named with Belarusian months, as in `Навіны 9 студзеня 1994`. The day is
read as an episode number, so `get --search` interleaves the months, and a search by date finds
nothing.

CONTROL=1 uses Russian months.
"""

import os
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, log, write_file

months = ["января", "февраля", "марта"] if IS_CONTROL else ["студзеня", "лютага", "сакавіка"]
holder, listener = Node("holder").start(), Node("listener").start()
connect_line(holder, Node("relay").start(), listener)
names = [f"Навіны {day} {month} 1994.mp3" for month in months for day in range(1, 11)]
for name in names:
    write_file(f"{holder.share}/Навіны/{name}", 10_000)
assert holder.add_share()["is_done"]
time.sleep(2)
result = listener.run_cli("get", "--search", "навіны", "1994")
assert result.returncode == 0, result.stderr
saved_names = [os.path.basename(path) for path in result.stdout.splitlines()]
hit_count = len(listener.search("навіны 09.01.1994")[0])
log("order:", saved_names[:5], "results for 09.01.1994:", hit_count)
sys.exit(0 if saved_names == names and hit_count == 1 else 3)
