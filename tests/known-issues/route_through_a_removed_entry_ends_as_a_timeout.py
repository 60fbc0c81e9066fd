"""A holder removes the entry through which it has just answered a search. A download over that
result's route gets no error, with every link up, and breaks as `timeout`.

CONTROL=1 removes the other entry.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until, write_file

holder, relay, downloader = (
    Node("holder").start(),
    Node("relay").start(),
    Node("downloader").start(),
)
entries = [Node(f"entry{index}").start() for index in range(2)]
for entry in entries:
    connect_nodes((entry, holder), (entry, relay))
    holder.call("POST", "entries/add", {"name": entry.name})
connect_nodes((relay, downloader))
write_file(f"{holder.share}/interview.mp3", 100_000)
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(15)
active_name = holder.call("GET", "status")["active_entry"]
results = downloader.search("interview")[0]
assert results, "the search finds nothing"
assert holder.call("GET", "status")["active_entry"] == active_name, "the active entry has changed"
holder.call(
    "POST",
    "entries/remove",
    {"name": next(entry.name for entry in entries if (entry.name == active_name) != IS_CONTROL)},
)
time.sleep(2)
download_id = downloader.call("POST", "downloads", {"hash": next(iter(results))})["id"]
assert wait_until(lambda: downloader.get_download(download_id)["state"] == "completed", 90), (
    "the download has not completed after 90 s"
)
reasons = [
    event["reason"] for event in list(downloader.events) if event["event"] == "circuit_broken"
]
log("breaks:", reasons)
sys.exit(3 if "timeout" in reasons else 0)
