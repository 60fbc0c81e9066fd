"""A user requests a link to a file that the node already has. No query follows, so whoever gave the
link and saw no locator knows that the user had the file.

CONTROL=1 requests a file that the node lacks.
"""

import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, log, wait_until, write_file

user, entry, giver = Node("user").start(), Node("entry").start(), Node("giver").start()
connect_line(user, entry, giver)
for name in ("first", "second"):
    write_file(f"{giver.share}/{name}.mp3", 1000)
assert giver.add_share(accepts_flagged=True)["is_done"]
first_hash, second_hash = (file["hash"] for file in giver.get_library())


def download_file(content_hash):
    identifier = user.call("POST", "downloads", {"hash": content_hash})["id"]
    assert wait_until(lambda: user.get_download(identifier)["state"] == "completed", 120), (
        "the download has not completed after 120 s"
    )
    time.sleep(5)


def count_locators():
    return user.call("GET", "status")["counters"]["own_locator_count"]


download_file(first_hash)
previous_count = count_locators()
download_file(second_hash if IS_CONTROL else first_hash)
locator_count = count_locators() - previous_count
log("locators:", locator_count)
sys.exit(3 if locator_count == 0 else 0)
