"""While a node behind a home router is stopped, its only friend moves to another address. The two
never connect again.

CONTROL=1 has no router.
"""

import signal
import sys

from lib.nodes import (
    IS_CONTROL,
    connect_nodes,
    get_friend,
    log,
    run_shell,
    start_node_at,
    wait_until,
)

home, mover = start_node_at("home", "203.0.113.1"), start_node_at("mover", "203.0.113.2")
if not IS_CONTROL:
    run_shell(
        "nft 'table inet router { chain input { type filter hook input priority 0; "
        "ip daddr 203.0.113.1 ct state new drop; }; }'"
    )
connect_nodes((mover, home))
for node in (home, mover):
    node.kill(signal.SIGTERM)
run_shell(
    f"ip addr add 203.0.113.3/32 dev lo; sed -i s/203.0.113.2/203.0.113.3/ {mover.data}/config.toml"
)
mover.start()
home.start()
is_online = wait_until(lambda: get_friend(home)["online"], 90, 1)
log(f"online {is_online}, problem {get_friend(home)['problem']}")
sys.exit(0 if is_online else 3)
