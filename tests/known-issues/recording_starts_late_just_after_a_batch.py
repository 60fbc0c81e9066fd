"""On a line of 700 kbit/s, a recording of an idle holder starts after over 12 s if 80 files were
requested 6 s before. CONTROL=1 waits for 40 s instead.
"""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.nodes import IS_CONTROL, ApiError, Node, connect_nodes, log, write_sparse_file

NETWORK_COUNT = 5


def share_files(node, count, size):
    for index in range(count):
        write_sparse_file(f"{node.share}/recording {index}.mp3", size)
    assert node.add_share(accepts_flagged=True)["is_done"]
    return [file["hash"] for file in node.get_library()]


def measure_start_s(index):
    listener = Node(f"listener{index}", upload_limit_kbit=400, download_limit_kbit=700).start()
    entry, relay, busy_holder, idle_holder = (
        Node(f"{name}{index}", upload_limit_kbit=6000).start()
        for name in ("entry", "relay", "busy", "idle")
    )
    connect_nodes((listener, entry), (entry, relay), (relay, busy_holder), (relay, idle_holder))
    items = [{"hash": file_hash} for file_hash in share_files(busy_holder, 80, 300_000)]
    [played_hash] = share_files(idle_holder, 1, 2_000_000)
    time.sleep(10)
    listener.call("POST", "downloads/batch", {"items": items})
    time.sleep(40 if IS_CONTROL else 6)
    start = time.time()
    listener.call("POST", "playback", {"hash": played_hash})
    with contextlib.suppress(ApiError):
        listener.open_request("GET", f"content/stream/{played_hash}").read(1)
    return time.time() - start


# One network shows it in about half of the runs.
with ThreadPoolExecutor(NETWORK_COUNT) as pool:
    times_s = list(pool.map(measure_start_s, range(NETWORK_COUNT)))
log(times_s)
sys.exit(3 if max(times_s) > 12 else 0)
