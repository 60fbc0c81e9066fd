"""A node behind a home router loses the internet for 80 s, but keeps its link to a friend on the
local network. Meanwhile another friend starts at a new address and sends its only beacon. After the
outage neither sends one, so the two never reconnect, although both are connected to a common
friend.

CONTROL=1 has no local friend.
"""

import signal
import sys
import time

from lib.nodes import (
    IS_CONTROL,
    connect_nodes,
    count_beacons,
    get_friend,
    log,
    run_shell,
    start_node_at,
    wait_until,
)

WAIT_S = 400


home, common, mover = (
    start_node_at("home", "203.0.113.1"),
    start_node_at("common", "203.0.113.2"),
    start_node_at("mover", "203.0.113.3"),
)
# Like a home router, this admits only the flows that `home` has opened.
run_shell(
    "nft 'table inet router { chain input { type filter hook input priority 0; ip daddr 203.0.113.1 ip saddr 203.0.113.0/24 ct state new drop; }; }'"
)
connect_nodes((common, home), (common, mover), (mover, home))
if not IS_CONTROL:
    connect_nodes((start_node_at("local", "192.168.1.7"), home))
time.sleep(12)
mover.kill(signal.SIGTERM)
run_shell("""nft 'table inet outage { chain input { type filter hook input priority -1;
    ip daddr 203.0.113.1 ip saddr 203.0.113.0/24 drop; ip saddr 203.0.113.1 ip daddr 203.0.113.0/24 drop; }; }'""")
run_shell(
    f"ip addr add 203.0.113.4/32 dev lo; sed -i s/203.0.113.3/203.0.113.4/ {mover.data}/config.toml"
)
mover.start()
time.sleep(75)
assert wait_until(lambda: count_beacons(mover), 60), "the friend has sent no beacon after 135 s"
time.sleep(5)
run_shell("nft delete table inet outage")
start_time = time.time()
is_online = wait_until(lambda: get_friend(home, "mover")["online"], WAIT_S, 1)
assert get_friend(home, "common")["online"] and get_friend(mover, "common")["online"], (
    "the common friend is offline"
)
log(
    f"{time.time() - start_time:.0f} s after the outage: online {is_online}; beacons sent by the node {count_beacons(home)}, by the friend {count_beacons(mover)}"
)
sys.exit(0 if is_online else 3)
