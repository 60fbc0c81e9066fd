"""While a collection's download waits for disk space, it takes every hit for its list, so showing
or following it reports that no node has it.

A large download fills the data disk. CONTROL=1 omits the download of the collection, and leaves the
disk as full.
"""

import os
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, connect_line, log, wait_until


def write_recording(path, size):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    Path(path).write_bytes(bytes(16) + os.urandom(size))


def download_until_full(content_hash):
    identifier = listener.call("POST", "downloads", {"hash": content_hash})["id"]
    assert wait_until(lambda: listener.get_download(identifier)["stall"] == "disk_full", 60)


holder, relay, listener = (
    Node("holder").start(),
    Node("relay").start(),
    Node("listener", tmpfs="30M").start(),
)
connect_line(holder, relay, listener)
for number in range(1, 4):
    write_recording(f"{holder.share}/News/bulletin {number}.mp3", 20_000)
write_recording(f"{holder.share}/lecture.mp3", 60_000_000)
holder.add_share()
collection = holder.call(
    "POST", "collections/create", {"path": f"{holder.share}/News", "sign": True}
)
time.sleep(3)
download_until_full(
    next(file["hash"] for file in holder.get_library() if file["name"] == "lecture.mp3")
)
if not IS_CONTROL:
    download_until_full(collection["hash"])
results = [
    listener.run_cli(*command, collection["stable_link"])
    for command in (("collection", "show"), ("follow", "add"))
]
for result in results:
    log(*result.args[1:3], "exits with", result.returncode, result.stderr.strip().splitlines()[:1])
log(
    "follows:",
    [
        (follow["title"], follow["file_count"])
        for follow in listener.call("GET", "follows")["follows"]
    ],
)
sys.exit(3 if "no reachable node" in results[0].stderr else 0)
