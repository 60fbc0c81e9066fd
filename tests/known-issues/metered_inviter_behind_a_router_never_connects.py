"""Two people behind home routers have a common friend online. The invite of the one with `relay =
false` never connects, because that node does not receive the acceptor's beacon.

CONTROL=1 leaves relaying on.
"""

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

inviter = start_node_at("inviter", "203.0.113.1", relay=IS_CONTROL)
common, acceptor = start_node_at("common", "203.0.113.2"), start_node_at("acceptor", "203.0.113.3")
# Like two home routers, this admits only the flows that `inviter` and `acceptor` have opened.
run_shell("""nft 'table inet router { set flows { type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 30s; }
    chain output { type filter hook output priority 0; ip saddr { 203.0.113.1, 203.0.113.3 } update @flows { ip saddr . ip daddr }; }
    chain input { type filter hook input priority 0; ip daddr . ip saddr @flows accept; ip daddr { 203.0.113.1, 203.0.113.3 } drop; }; }'""")
connect_nodes((common, inviter), (common, acceptor))
time.sleep(3)
acceptor.call(
    "POST",
    "friends/accept",
    {
        "name": "inviter",
        "code": inviter.call("POST", "friends/invite", {"name": "acceptor"})["code"],
    },
)
start_time = time.time()
is_online = wait_until(lambda: get_friend(acceptor, "inviter")["online"], 120, 1)
log(
    f"after {time.time() - start_time:.0f} s: online {is_online}, problems",
    get_friend(inviter, "acceptor")["problem"],
    get_friend(acceptor, "inviter")["problem"],
)
sys.exit(0 if is_online else 3)
