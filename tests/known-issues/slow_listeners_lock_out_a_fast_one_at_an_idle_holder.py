"""Ten listeners behind one slow relay fetch a recording. Its holder then refuses every other
listener, although most of its uplink is idle.

The holder sends 1,500 kbit/s and the slow relay 400. The fast listener's route avoids that relay.
With CONTROL=1 the slow listeners fetch another recording of the same holder.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, write_sparse_file

SLOW_LISTENER_COUNT, MEASURED_S = 10, 120


holder, entry = Node("holder", upload_limit_kbit=1500).start(), Node("entry").start()
slow_relay, fast_listener = (
    Node("slow_relay", upload_limit_kbit=400).start(),
    Node("fast_listener").start(),
)
slow_listeners = [Node(f"slow_listener{index}").start() for index in range(SLOW_LISTENER_COUNT)]
connect_nodes(
    (holder, entry),
    (entry, fast_listener),
    (entry, slow_relay),
    *((slow_relay, listener) for listener in slow_listeners),
)
for name in ("news.mp3", "other.mp3"):
    write_sparse_file(f"{holder.share}/{name}", 30_000_000)
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(5)
hashes = {file["name"]: file["hash"] for file in holder.get_library()}
for listener in slow_listeners:
    listener.call("POST", "downloads", {"hash": hashes["other.mp3" if IS_CONTROL else "news.mp3"]})
    time.sleep(2)
time.sleep(20)
sent_bytes = holder.call("GET", "status")["sent_bytes"]
download_id = fast_listener.call("POST", "downloads", {"hash": hashes["news.mp3"]})["id"]
time.sleep(MEASURED_S)
download, status = fast_listener.get_download(download_id), holder.call("GET", "status")
log(
    f"the holder sent {(status['sent_bytes'] - sent_bytes) * 8 // 1000 // MEASURED_S} of 1500 kbit/s on {status['upload_count']} circuits"
)
log(
    f"after {MEASURED_S} s the fast listener has {download['verified_bytes']} bytes, with the stall {download['stall']}"
)
sys.exit(3 if download["verified_bytes"] == 0 else 0)
