"""Five users have eight downloads each from a holder of 400 kbit/s. A sixth then does not get four
files of 50 kB, one after another, within two minutes. CONTROL=1 omits the five users' downloads.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until, write_sparse_file

USER_COUNT, DOWNLOAD_COUNT, TIMEOUT_S = 5, 8, 120


def fetch_file(file_hash):
    identifier = newcomer.call("POST", "downloads", {"hash": file_hash})["id"]
    return wait_until(
        lambda: newcomer.get_download(identifier)["state"] == "completed", deadline - time.time(), 1
    )


holder, entry = Node("holder", upload_limit_kbit=400).start(), Node("entry").start()
newcomer, *users = (
    Node(f"user{index}", upload_limit_kbit=12000).start() for index in range(USER_COUNT + 1)
)
connect_nodes((holder, entry), *((entry, node) for node in (newcomer, *users)))
for index in range(USER_COUNT * DOWNLOAD_COUNT):
    write_sparse_file(f"{holder.share}/recording {index}.mp3", 5_000_000)
for index in range(4):
    write_sparse_file(f"{holder.share}/news {index}.mp3", 50_000)
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(5)
library = holder.get_library()
items = [{"hash": file["hash"]} for file in library if file["size"] > 50_000]
for index, user in enumerate([] if IS_CONTROL else users):
    user.call("POST", "downloads/batch", {"items": items[index::USER_COUNT]})
time.sleep(40)
deadline = time.time() + TIMEOUT_S
is_served = all(fetch_file(file["hash"]) for file in library if file["size"] == 50_000)
log([download["stall"] or download["state"] for download in newcomer.get_downloads()])
sys.exit(0 if is_served else 3)
