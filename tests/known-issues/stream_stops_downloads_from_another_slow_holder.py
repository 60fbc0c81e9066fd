"""A played recording that shares its holder with some downloads also stops those from another,
idle holder. Both holders send 400 kbit/s. CONTROL=1 has no download from the recording's holder.
"""

import sys
import threading
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, write_sparse_file

MEASURED_S = 40


def share_files(node, count):
    for index in range(count):
        write_sparse_file(f"{node.share}/recording {index}.mp3", 20_000_000)
    assert node.add_share(accepts_flagged=True)["is_done"]
    return [file["hash"] for file in node.get_library()]


def read_stream():
    listener.call("POST", "playback", {"hash": played_hash})
    stream = listener.open_request("GET", f"content/stream/{played_hash}")
    while stream.read1(16384):
        time.sleep(1)


def count_other_bytes():
    downloads = listener.get_downloads()
    return sum(it["verified_bytes"] for it in downloads if it["hash"] in other_hashes)


holder = Node("holder", upload_limit_kbit=400).start()
other_holder = Node("other_holder", upload_limit_kbit=400).start()
relay, listener = Node("relay").start(), Node("listener", upload_limit_kbit=12000).start()
connect_nodes((holder, relay), (other_holder, relay), (relay, listener))
played_hash, *hashes = share_files(holder, 7)
other_hashes = share_files(other_holder, 6)
time.sleep(5)
items = [{"hash": it} for it in ([] if IS_CONTROL else hashes) + other_hashes]
listener.call("POST", "downloads/batch", {"items": items})
time.sleep(20)
threading.Thread(target=read_stream, daemon=True).start()
time.sleep(50)
old_bytes = count_other_bytes()
time.sleep(MEASURED_S)
rate_kbit = (count_other_bytes() - old_bytes) / 125 / MEASURED_S
log(f"the other holder's downloads get {rate_kbit:.0f} kbit/s")
sys.exit(3 if rate_kbit < 50 else 0)
