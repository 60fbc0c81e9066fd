"""After a relay's restart, its 600 downloads reopen at once, and their holder sheds many that it
had served without a break before.

Twenty nodes have 30 downloads each from a holder of 25,000 kbit/s. The bug shows if, 10 s after the
relay's return, over 5% have not advanced and are `congested`. CONTROL=1 omits the restart.
"""

import os
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, connect_line, connect_nodes, log, wait_until, write_file

DOWNLOADER_COUNT, DOWNLOADS_PER_NODE, OUTAGE_S, RECOVERY_S = 20, 30, 16, 10


def get_all_downloads():
    return {
        (node.name, download["id"]): download
        for node in downloaders
        for download in node.get_downloads()
    }


def read_cpu_waits_s(node):
    """Returns the time for which each thread of `node` has waited for a core."""
    waits_s = {}
    for thread in os.listdir(f"/proc/{node.process.pid}/task"):
        try:
            waits_s[thread] = (
                int(
                    Path(f"/proc/{node.process.pid}/task/{thread}/schedstat").read_text().split()[1]
                )
                / 1e9
            )
        except OSError:
            pass
    return waits_s


holder, holder_entry, relay, entry = (
    Node("holder", upload_limit_kbit=25_000).start(),
    Node("holder_entry").start(),
    Node("relay").start(),
    Node("entry").start(),
)
downloaders = [
    Node(f"downloader{index}", upload_limit_kbit=12_000).start()
    for index in range(DOWNLOADER_COUNT)
]
connect_line(holder, holder_entry, relay, entry)
connect_nodes(*((entry, node) for node in downloaders))
for index in range(DOWNLOADER_COUNT * DOWNLOADS_PER_NODE):
    os.truncate(write_file(f"{holder.share}/recording {index}.mp3", 1000), 20_000_000)
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(5)
items = [{"hash": file["hash"]} for file in holder.get_library()]
for index, node in enumerate(downloaders):
    node.call("POST", "downloads/batch", {"items": items[index::DOWNLOADER_COUNT]})
    time.sleep(2)
assert wait_until(
    lambda: all(download["circuit_count"] for download in get_all_downloads().values()), 200, 2
), "the downloads did not all get a circuit"
time.sleep(20)
if not IS_CONTROL:
    relay.kill()
    time.sleep(OUTAGE_S)
    relay.start()
route_nodes = (holder, holder_entry, relay, entry)
old_waits_s, before = [read_cpu_waits_s(node) for node in route_nodes], get_all_downloads()
time.sleep(RECOVERY_S)
after = get_all_downloads()
max_wait_s = max(
    wait_s - old.get(thread, 0)
    for node, old in zip(route_nodes, old_waits_s)
    for thread, wait_s in read_cpu_waits_s(node).items()
)
stalls = [
    after[key]["stall"]
    for key, download in before.items()
    if after[key]["verified_bytes"] == download["verified_bytes"]
]
log(
    f"after {RECOVERY_S} s, {len(stalls)} of {len(before)} have not advanced, and {stalls.count('congested')} of those are congested; a thread waited for a core for at most {max_wait_s:.2f} s"
)
sys.exit(3 if stalls.count("congested") > 0.05 * len(before) else 0)
