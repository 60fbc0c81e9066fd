"""An idle holder on 800 kbit/s has a programme of 1,000 episodes with titles of 70 letters. No
search for the programme finds any of them.

The directory's list has an estimated 110 kB, which that line carries in about a second. With
CONTROL=1 the holder sends 4,000 kbit/s.
"""

import random
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, log, write_file

EPISODE_COUNT, QUERY, generator = 1000, "Поверх барьеров", random.Random(1)


def generate_word():
    return "".join(generator.choice("бвгдклмнпрст") + generator.choice("аеиоу") for _ in range(3))


holder = Node("holder", upload_limit_kbit=4000 if IS_CONTROL else 800).start()
relay, searcher = Node("relay").start(), Node("searcher").start()
connect_line(holder, relay, searcher)
for index in range(EPISODE_COUNT):
    title = " ".join(generate_word() for _ in range(10))
    write_file(
        f"{holder.share}/{QUERY}/{1970 + index // 50}-{1 + index % 12:02}-{1 + index % 28:02} {title}.mp3",
        1000 + index,
    )
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(5)
assert len(searcher.search(f"{QUERY} 1970")[0]) == 50, (
    "a search for one year must find its 50 episodes"
)
found_count = 0
for is_continued in (False, True, False):
    results, progress = searcher.search(QUERY, more=is_continued)
    found_count += len(results)
    log(
        "continued search:" if is_continued else "search:",
        len(results),
        "results,",
        progress["state"],
    )
    if found_count:
        break
log(
    holder.call("GET", "status")["counters"]["over_limit_drop_count"],
    "requests were dropped at the holder",
)
sys.exit(0 if found_count else 3)
