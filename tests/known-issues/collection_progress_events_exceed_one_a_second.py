"""A collection of 200 files causes dozens of `download_progress` events a second for one ID.

CONTROL=1 requests the files as a batch.
"""

import collections
import sys

from lib.nodes import IS_CONTROL, Node, connect_line, log, write_file

publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
for index in range(200):
    write_file(f"{publisher.share}/News/{index}.mp3", 20_000)
assert publisher.add_share()["is_done"]
link = publisher.call("POST", "collections/create", {"path": f"{publisher.share}/News"})["link"]
items = [file["hash"] for file in publisher.get_library()] if IS_CONTROL else [link]
assert listener.run_cli("get", *items).returncode == 0
counts = collections.Counter(
    (event["id"], int(event["time"]))
    for event in list(listener.events)
    if event["event"] == "download_progress"
)
max_count = max(counts.values(), default=0)
log("most progress events of one download in one second:", max_count)
sys.exit(3 if max_count > 5 else 0)
