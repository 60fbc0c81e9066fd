"""A node sets a proxy for a friend behind a home router, and removes it again. The friend was told
to stop dialing and cannot be dialed, so the two stay offline.

CONTROL=1 restarts the node instead.
"""

import atexit
import signal
import subprocess
import sys
import time

from lib.nodes import (
    IS_CONTROL,
    connect_nodes,
    get_friend,
    log,
    run_checked,
    run_shell,
    start_node_at,
    wait_until,
)

node, friend = start_node_at("node", "203.0.113.1"), start_node_at("friend", "203.0.113.2")
run_shell(
    "nft 'table inet router { chain input { type filter hook input priority 0; "
    "ip daddr 203.0.113.2 ct state new drop; }; }'"
)
proxy = subprocess.Popen(["microsocks", "-i", "127.0.0.1", "-p", "1080"])
atexit.register(proxy.kill)
connect_nodes((node, friend))
time.sleep(3)
if IS_CONTROL:
    node.kill(signal.SIGTERM)
else:
    run_checked(node, "proxy", "set", "127.0.0.1:1080", "--friend", "friend")
assert wait_until(lambda: not get_friend(friend)["online"], 30), "the link is still up after 30 s"
# The router forgets the flow meanwhile.
time.sleep(5)
subprocess.run(["conntrack", "--flush"], check=True)
if IS_CONTROL:
    node.start()
else:
    run_checked(node, "proxy", "remove", "--friend", "friend")
is_online = wait_until(lambda: get_friend(friend)["online"], 90, 1)
log(f"online {is_online}, problem {get_friend(friend)['problem']}")
sys.exit(0 if is_online else 3)
