"""On a path that carries 900 bytes of UDP payload and no TCP, as between two NATs, some of 40 pairs
of friends are still offline after 150 s, with the problem `one_way` or `no_response`.

CONTROL=1 carries 1,100 bytes.
"""

import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, get_friend, log, run_shell, wait_until

PAIR_COUNT, PAYLOAD_LEN = 40, 1100 if IS_CONTROL else 900

pairs = [
    (Node(f"inviter{index}").start(), Node(f"acceptor{index}").start())
    for index in range(PAIR_COUNT)
]
connect_nodes(*pairs)
for _, acceptor in pairs:
    acceptor.kill(signal.SIGTERM)
time.sleep(60)
run_shell(f"ip link set lo mtu {PAYLOAD_LEN + 28}")
run_shell(
    "nft 'table inet filter { chain output { type filter hook output priority 0; tcp dport 20000-20100 drop; }; }'"
)
for _, acceptor in pairs:
    acceptor.start()
start_time, connect_durations_s = time.time(), {}


def record_connections():
    for inviter, acceptor in pairs:
        if get_friend(acceptor)["online"]:
            connect_durations_s.setdefault(inviter.name, round(time.time() - start_time))
    return len(connect_durations_s) == PAIR_COUNT


wait_until(record_connections, 150, 1)
problems = [
    [get_friend(node)["problem"] for node in pair]
    for pair in pairs
    if pair[0].name not in connect_durations_s
]
log(
    f"connected after {sorted(connect_durations_s.values())} s; still offline after 150 s: {problems}"
)
sys.exit(3 if problems else 0)
