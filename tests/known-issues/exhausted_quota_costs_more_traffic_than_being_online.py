"""A reachable node with nine friends and `relay = false` has used up its quota. Its friends dial it
every 20 s on UDP and TCP, and it accepts each TCP connection, which takes over 4 GB a month that
the quota does not count.

CONTROL=1 has quota left, and stays connected.
"""

import re
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, run_shell

MEASUREMENT_S = 80
run_shell("ip addr add 203.0.113.1/32 dev lo")
metered = Node(
    "metered", listen="203.0.113.1:20000", advertised_addresses=[], relay=False, monthly_quota_gb=1
).start()
for index in range(9):
    run_shell(f"ip addr add 203.0.113.{10 + index}/32 dev lo")
    connect_nodes(
        (
            metered,
            Node(
                f"friend{index}", listen=f"203.0.113.{10 + index}:20000", advertised_addresses=[]
            ).start(),
        )
    )
if not IS_CONTROL:
    metered.call("PATCH", "settings", {"monthly_quota_gb": 0.0001})
# The friends' backoff reaches its maximum after 180 s.
time.sleep(190)
run_shell(
    "nft 'table inet observer { chain input { type filter hook input priority 0; ip daddr 203.0.113.1 counter; ip saddr 203.0.113.1 counter; }; }'"
)
time.sleep(MEASUREMENT_S)
received_gb, sent_gb = (
    int(count) / MEASUREMENT_S * 30 * 86400 / 1e9
    for count in re.findall(r"bytes (\d+)", run_shell("nft list table inet observer"))
)
log(
    f"quota_state {metered.call('GET', 'status')['quota_state']}: {received_gb:.2f} GB received and {sent_gb:.2f} GB sent in a month at this rate"
)
sys.exit(3 if received_gb + sent_gb > 1.5 else 0)
