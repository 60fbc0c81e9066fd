"""Two people behind home routers have a common friend online. One accepts the other's invite while
the inviter's node is stopped for 20 s. The acceptor sends its only beacon then, so the two never
connect.

CONTROL=1 accepts after the inviter has started again.
"""

import signal
import sys
import time

from lib.nodes import (
    IS_CONTROL,
    connect_nodes,
    get_friend,
    log,
    run_shell,
    start_node_at,
    wait_until,
)

WAIT_S = 400


inviter, common, acceptor = (
    start_node_at("inviter", "203.0.113.1"),
    start_node_at("common", "203.0.113.2"),
    start_node_at("acceptor", "203.0.113.3"),
)
# Like two home routers, this admits only the flows that `inviter` and `acceptor` have opened.
run_shell("""nft 'table inet router { set flows { type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 30s; }
    chain output { type filter hook output priority 0; ip saddr { 203.0.113.1, 203.0.113.3 } update @flows { ip saddr . ip daddr }; }
    chain input { type filter hook input priority 0; ip daddr . ip saddr @flows accept; ip daddr { 203.0.113.1, 203.0.113.3 } drop; }; }'""")
connect_nodes((common, inviter), (common, acceptor))
code = inviter.call("POST", "friends/invite", {"name": "acceptor"})["code"]


def accept_invite():
    acceptor.call("POST", "friends/accept", {"name": "inviter", "code": code})


inviter.kill(signal.SIGTERM)
if not IS_CONTROL:
    accept_invite()
time.sleep(20)
inviter.start()
start_time = time.time()
assert wait_until(lambda: get_friend(inviter, "common")["online"], 30), (
    "the inviter has no link after 30 s"
)
if IS_CONTROL:
    accept_invite()
is_online = wait_until(lambda: get_friend(acceptor, "inviter")["online"], WAIT_S, 1)
log(acceptor.run_cli("friend", "list").stdout.strip().splitlines()[-1])
log(
    f"after {time.time() - start_time:.0f} s: online {is_online}; the acceptor has sent",
    acceptor.call("GET", "status")["counters"]["sent_beacon_count"],
    "beacons",
)
sys.exit(0 if is_online else 3)
