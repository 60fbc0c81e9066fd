"""A friend's dial is recorded, and never arrives. Sent later from another port, it gets a reply,
which shows that the port is a Vesna node.

CONTROL=1 lets the friends connect before that.
"""

import select
import signal
import socket
import sys

from lib.nodes import IS_CONTROL, Node, connect_nodes, get_friend, log, wait_until

node, friend = Node("node").start(), Node("friend").start()
connect_nodes((node, friend))
for stopped in (friend, node):
    stopped.kill(signal.SIGTERM)
with socket.socket(type=socket.SOCK_DGRAM) as recorder:
    recorder.bind(("127.0.0.1", node.port))
    recorder.settimeout(60)
    friend.start()
    dial = recorder.recv(2000)
    friend.kill()
node.start()
if IS_CONTROL:
    friend.start()
    assert wait_until(lambda: get_friend(node)["online"], 30), "the link is down after 30 s"
    friend.kill(signal.SIGTERM)
with socket.socket(type=socket.SOCK_DGRAM) as sender:
    sender.sendto(dial, ("127.0.0.1", node.port))
    has_reply = bool(select.select([sender], [], [], 10)[0])
log(f"the dial of {len(dial)} bytes has a reply: {has_reply}")
sys.exit(3 if has_reply else 0)
