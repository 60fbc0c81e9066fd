"""A node with `relay = false` receives no beacon. Behind a home router it therefore never
reconnects to a friend whose address has changed, although both are connected to a common friend.

CONTROL=1 leaves relaying on.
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

WAIT_S = 150


metered = start_node_at("metered", "203.0.113.1", relay=IS_CONTROL)
common, mover = start_node_at("common", "203.0.113.2"), start_node_at("mover", "203.0.113.3")
# Like a home router, this admits only the flows that `metered` has opened.
run_shell(
    "nft 'table inet router { chain input { type filter hook input priority 0; ip daddr 203.0.113.1 ct state new drop; }; }'"
)
connect_nodes((common, metered), (common, mover), (mover, metered))
mover.kill(signal.SIGTERM)
run_shell(
    f"ip addr add 203.0.113.4/32 dev lo; sed -i s/203.0.113.3/203.0.113.4/ {mover.data}/config.toml"
)
mover.start()
start_time = time.time()
is_online = wait_until(lambda: get_friend(metered, "mover")["online"], WAIT_S, 1)
assert get_friend(metered, "common")["online"] and get_friend(mover, "common")["online"], (
    "the common friend is offline"
)
beacon_counts = {
    node.name: node.call("GET", "status")["counters"]["sent_beacon_count"]
    for node in (mover, metered)
}
assert beacon_counts["mover"] > 0, f"the friend has sent no beacon in {WAIT_S} s"
log(
    f"after {time.time() - start_time:.0f} s: online {is_online}, problem {get_friend(metered, 'mover')['problem']}, sent beacons {beacon_counts}"
)
sys.exit(0 if is_online else 3)
