"""A mail program wraps a stable link of release 0.2.1 before a capital of its title. `RadioFree` is
then read as the link of `Radio`.

CONTROL=1 wraps the link with a checksum at the same position.
"""

import sys

from lib.nodes import IS_CONTROL, ApiError, Node, log, write_file

node = Node("node").start()
write_file(f"{node.share}/RadioFree/1.mp3", 1000)
assert node.add_share(accepts_flagged=True)["is_done"]
collection = node.call(
    "POST", "collections/create", {"path": f"{node.share}/RadioFree", "sign": True}
)
link = collection["stable_link"] if IS_CONTROL else f"vesna:{collection['publisher_key']}/RadioFree"
assert node.call("POST", "links", {"text": link})["stable_links"] == [collection["stable_link"]]
try:
    links = node.call("POST", "links", {"text": link.replace("RadioFree", "Radio\nFree")}).get(
        "stable_links", []
    )
except ApiError as error:
    log("refused:", error)
    sys.exit(0)
log(links)
sys.exit(0 if links in ([], [collection["stable_link"]]) else 3)
