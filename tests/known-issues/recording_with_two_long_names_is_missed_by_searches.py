"""A holder that has a recording in two directories names one copy in its hit, and then answers the
request for that description with silence.

Each of 40 words matches four recordings whose descriptions exceed one hit. The network is idle. The
bug shows if over 1% of the results are missing. CONTROL=1 keeps one copy of each recording.
"""

import collections
import concurrent.futures
import os
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, connect_line, log

WORD_COUNT, FILES_PER_WORD, ROUND_COUNT = 40, 4, 3
TITLE = "Беседа о правах человека и свободе слова в Советском Союзе, запись из архива радиостанции"
DIRECTORIES = [
    "Передачи радиостанции за разные годы, собранные слушателями и оцифрованные",
    "Избранные передачи радиостанции, собранные слушателями по темам и авторам",
]

holder, relay, searcher = Node("holder").start(), Node("relay").start(), Node("searcher").start()
connect_line(holder, relay, searcher)
words = [f"w{index}x{index}f" for index in range(WORD_COUNT)]
for word in words:
    for number in range(1, FILES_PER_WORD + 1):
        content = bytes(16) + os.urandom(2000)
        for directory in DIRECTORIES[: 1 if IS_CONTROL else 2]:
            os.makedirs(f"{holder.share}/{directory}", exist_ok=True)
            Path(f"{holder.share}/{directory}/{word} {number} {TITLE}.mp3").write_bytes(content)
assert holder.add_share()["is_done"]
time.sleep(4)


def run_search(index):
    time.sleep(index % 20 * 0.2)
    results, progress = searcher.search(words[index % WORD_COUNT])
    return len(results), progress["state"]


with concurrent.futures.ThreadPoolExecutor(20) as pool:
    outcomes = collections.Counter(pool.map(run_search, range(ROUND_COUNT * WORD_COUNT)))
expected_count = ROUND_COUNT * WORD_COUNT * FILES_PER_WORD
missing_count = expected_count - sum(
    result_count * count for (result_count, _), count in outcomes.items()
)
log(
    f"{missing_count} of {expected_count} results are missing; searches by result count and state: {dict(sorted(outcomes.items()))}"
)
sys.exit(3 if missing_count > 0.01 * expected_count else 0)
