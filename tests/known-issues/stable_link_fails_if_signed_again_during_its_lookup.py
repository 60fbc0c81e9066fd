"""`collection show` of a stable link says that no node has it, if its online publisher signs an
edition during the 8 s of the lookup.
"""

import sys
import threading
import time

from lib.nodes import IS_CONTROL, Node, connect_line, log, write_file


def publish_episode(number):
    write_file(f"{publisher.share}/News/{number:02}.mp3", 10_000)
    assert publisher.add_share()["is_done"]
    return publisher.call(
        "POST", "collections/create", {"path": f"{publisher.share}/News", "sign": True}
    )["stable_link"]


publisher, relay, listener = (Node(name).start() for name in ("publisher", "relay", "listener"))
connect_line(publisher, relay, listener)
link = publish_episode(1)
time.sleep(2)
publish_episode(2) if IS_CONTROL else threading.Timer(5, publish_episode, (2,)).start()
result = listener.run_cli("collection", "show", link)
log(
    "collection show exits with",
    result.returncode,
    result.stdout.strip()[-100:],
    result.stderr.strip()[-100:],
)
sys.exit(3 if result.returncode else 0)
