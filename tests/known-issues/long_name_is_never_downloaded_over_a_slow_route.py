"""Over a route with a round trip above 4 s, a file with a long description is never downloaded, and
a directory is never listed.

Eight nodes form a line of 7 hops, each with a round trip of 600 ms and no loss. A file with a short
name completes over that route. CONTROL=1 halves the round trip.
"""

import sys
import time

from lib.delay import start_delay_line, start_delayed_node
from lib.nodes import IS_CONTROL, connect_line, log, wait_until, write_file

ONE_WAY_DELAY_S = 0.15 if IS_CONTROL else 0.3
LONG_PATH = "Радио Свобода/Поверх барьеров с Иваном Толстым/1987/Беседа с академиком Сахаровым о правах человека и положении политзаключённых в СССР, часть первая.mp3"

start_delay_line(ONE_WAY_DELAY_S)
nodes = [start_delayed_node(index, 5000) for index in range(1, 9)]
connect_line(*nodes)
holder, downloader = nodes[0], nodes[-1]
write_file(f"{holder.share}/short.mp3", 1_000_000)
write_file(f"{holder.share}/{LONG_PATH}", 1_000_001)
for index in range(1, 7):
    write_file(f"{holder.share}/Series/episode {index}.mp3", 1000)
assert holder.add_share()["is_done"]
time.sleep(8)
hashes = {file["size"]: file["hash"] for file in holder.get_library()}
short_id, long_id = (
    downloader.call("POST", "downloads", {"hash": hashes[size]})["id"]
    for size in (1_000_000, 1_000_001)
)
assert wait_until(lambda: downloader.get_download(short_id)["state"] == "completed", 90), (
    "the file with the short name did not complete"
)
log("the file with the short name has completed")
results, progress = downloader.search("episode", timeout_s=40)
log("search for 6 episodes:", len(results), "results,", progress["state"])
wait_until(lambda: downloader.get_download(long_id)["verified_bytes"], 120, 1)
download = downloader.get_download(long_id)
log(
    "the file with the long name:",
    download["state"],
    download["stall"],
    download["verified_bytes"],
    "bytes",
)
sys.exit(0 if download["verified_bytes"] else 3)
