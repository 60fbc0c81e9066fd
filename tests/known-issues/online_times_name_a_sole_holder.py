"""An unmodified node searches for a recording while each of three friends is offline in turn. The
recording is absent only with one of them, which names its holder.

CONTROL=1 has a second holder.
"""

import shutil
import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until, write_file

observer, entry, relay = Node("observer").start(), Node("entry").start(), Node("relay").start()
friends = [Node(f"friend{index}").start() for index in range(3)]
connect_nodes((entry, observer), (relay, observer), (entry, relay))
for friend in friends:
    connect_nodes((entry, friend), (relay, friend), (observer, friend))
holder = friends[1]
path = write_file(f"{holder.share}/interview.mp3", 1000)
assert holder.add_share(accepts_flagged=True)["is_done"]
if IS_CONTROL:
    shutil.copy(path, relay.share)
    assert relay.add_share(accepts_flagged=True)["is_done"]


def is_found():
    return any(observer.search("interview")[0] for _ in range(2))


assert wait_until(is_found, 60), "the first searches find nothing"
suspects = []
for friend in friends:
    friend.kill(signal.SIGTERM)
    time.sleep(8)
    if not is_found():
        suspects += [
            own["name"] for own in observer.call("GET", "friends")["friends"] if not own["online"]
        ]
    friend.start()
    assert wait_until(is_found, 60), "the recording has not returned"
log("offline while the recording was absent:", suspects)
sys.exit(3 if suspects == [holder.name] else 0)
