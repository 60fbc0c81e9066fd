"""A downloader on an uplink of 800 kbit/s has 30 downloads from a slow holder. A fast holder of the
same files comes online, and none uses it.

The slow holder sends 1,000 kbit/s. CONTROL=1 has 10 downloads, which is less than half of the
node's limit on circuits.
"""

import collections
import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log

FILE_COUNT, MEASURED_S = 10 if IS_CONTROL else 30, 300


def count_completed():
    return sum(download["state"] == "completed" for download in downloader.get_downloads())


slow_holder, fast_holder = (
    Node("slow_holder", upload_limit_kbit=1000).start(),
    Node("fast_holder", upload_limit_kbit=50_000).start(),
)
relay, downloader = Node("relay").start(), Node("downloader", upload_limit_kbit=800).start()
connect_nodes((slow_holder, relay), (fast_holder, relay), (downloader, relay))
for index in range(FILE_COUNT):
    for holder in (slow_holder, fast_holder):
        with open(f"{holder.share}/recording {index}.mp3", "wb") as file:
            file.write(bytes(16) + str(index).encode())
            file.truncate(20_000_000)
for holder in (slow_holder, fast_holder):
    assert holder.add_share(accepts_flagged=True)["is_done"]
fast_holder.kill(signal.SIGTERM)
time.sleep(5)
downloader.call(
    "POST",
    "downloads/batch",
    {"items": [{"hash": file["hash"]} for file in slow_holder.get_library()]},
)
time.sleep(30)
fast_holder.start()
start = time.time()
log("the fast holder is online")
while time.time() - start < MEASURED_S and count_completed() == 0:
    time.sleep(20)
    downloads, counters = downloader.get_downloads(), downloader.call("GET", "status")["counters"]
    log(
        dict(collections.Counter(download["stall"] for download in downloads)),
        sum(download["verified_bytes"] for download in downloads) // 10**6,
        "MB;",
        counters["own_locator_count"],
        "locators;",
        fast_holder.call("GET", "status")["upload_count"],
        "uploads at the fast holder",
    )
log(count_completed(), "completed")
sys.exit(3 if count_completed() == 0 else 0)
