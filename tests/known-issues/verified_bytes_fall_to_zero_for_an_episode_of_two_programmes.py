"""Two collections that list one episode share its transfer, but only one saves it. The other's
`verified_bytes` fall to 0, and it is fetched again.
"""

import os
import shutil
import sys

from lib.nodes import IS_CONTROL, Node, connect_line, log, wait_until, write_file

holder, listener = Node("holder", upload_limit_kbit=8000).start(), Node("listener").start()
connect_line(holder, listener)
write_file(f"{holder.share}/News/interview.mp3", 5_000_000)
os.makedirs(f"{holder.share}/Best")
write_file(f"{holder.share}/Best/interview.mp3", 5_000_000) if IS_CONTROL else shutil.copy(
    f"{holder.share}/News/interview.mp3", f"{holder.share}/Best"
)
holder.add_share()
items = [
    {"hash": holder.call("POST", "collections/create", {"path": f"{holder.share}/{title}"})["hash"]}
    for title in ("News", "Best")
]
listener.call("POST", "downloads/batch", {"items": items})
assert wait_until(
    lambda: sum(download["state"] == "completed" for download in listener.get_downloads()) == 4,
    120,
    0.5,
)
progress = {}
for event in listener.events:
    if event.get("member_of"):
        progress.setdefault(event["id"], []).append(event["verified_bytes"])
log(progress, "received", listener.call("GET", "status")["received_bytes"])
sys.exit(3 if any(values != sorted(values) for values in progress.values()) else 0)
