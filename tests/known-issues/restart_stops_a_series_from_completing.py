"""After a restart of the downloader, a series from one search opens a circuit for every episode,
wastes its holder's uplink and completes nothing.

The series has 300 episodes of 5 MB, and the holder sends 1,000 kbit/s. CONTROL=1 omits the restart.
"""

import collections
import os
import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, log, write_file

EPISODE_COUNT, MEASURED_S, MAX_RECEIVED_RATIO = 300, 240, 1.25


def read_counts():
    status, downloads = downloader.call("GET", "status"), downloader.get_downloads()
    return (
        status["received_bytes"],
        sum(download["verified_bytes"] for download in downloads),
        status["counters"]["own_locator_count"],
        downloads,
    )


holder, relay, downloader = (
    Node("holder", upload_limit_kbit=1000).start(),
    Node("relay").start(),
    Node("downloader", upload_limit_kbit=12000).start(),
)
connect_line(holder, relay, downloader)
for index in range(1, EPISODE_COUNT + 1):
    os.truncate(write_file(f"{holder.share}/Programme/episode {index}.mp3", 1000), 5_000_000)
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(5)
results, progress = downloader.search("episode")
assert len(results) == EPISODE_COUNT, len(results)
downloader.call(
    "POST", "downloads/batch", {"items": [{"hash": file_hash} for file_hash in results]}
)
time.sleep(15)
if not IS_CONTROL:
    downloader.kill(signal.SIGTERM)
    downloader.start()
time.sleep(20)
old_received_bytes, old_verified_bytes, _, _ = read_counts()
time.sleep(MEASURED_S)
received_bytes, verified_bytes, locator_count, downloads = read_counts()
ratio = (received_bytes - old_received_bytes) / (verified_bytes - old_verified_bytes)
completed_count = sum(download["state"] == "completed" for download in downloads)
log(
    dict(collections.Counter(download["stall"] or download["state"] for download in downloads)),
    f"{locator_count} locators",
)
log(
    f"{completed_count} completed; {(verified_bytes - old_verified_bytes) * 8 // 1000 // MEASURED_S} kbit/s verified; received {ratio:.2f} times the verified bytes"
)
sys.exit(3 if ratio > MAX_RECEIVED_RATIO and completed_count == 0 else 0)
