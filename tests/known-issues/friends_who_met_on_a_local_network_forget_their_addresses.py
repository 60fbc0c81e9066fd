"""Two friends connect over the internet, then on a local network, and then return to the same
public addresses. Each has replaced the other's public address with the local one, so they never
reconnect once the invite's address is outdated.

CONTROL=1 omits the local network.
"""

import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, get_friend, log, run_shell, wait_until


def move_node(node, ip):
    node.kill(signal.SIGTERM)
    run_shell(
        f"ip addr replace {ip}/32 dev lo; sed -i 's/^listen = .*/listen = \"{ip}:20000\"/' {node.data}/config.toml"
    )
    return node.start()


def wait_for_link(timeout_s):
    return wait_until(
        lambda: get_friend(anna)["online"] and get_friend(boris)["online"], timeout_s, 0.5
    )


anna, boris = (
    move_node(Node("anna", advertised_addresses=[]), "203.0.113.1"),
    move_node(Node("boris", advertised_addresses=[]), "203.0.113.2"),
)
connect_nodes((anna, boris))
move_node(anna, "203.0.113.3")
assert wait_for_link(30), "the link is down 30 s after the inviter's address changed"
time.sleep(2)
boris.kill(signal.SIGTERM)
if not IS_CONTROL:
    move_node(anna, "192.168.1.7")
    move_node(boris, "192.168.1.8")
    assert boris.run_cli("friend", "address", "anna", "192.168.1.7:20000").returncode == 0
    assert wait_for_link(30), "the link is down 30 s after `friend address`"
    time.sleep(2)
    boris.kill(signal.SIGTERM)
move_node(anna, "203.0.113.3")
move_node(boris, "203.0.113.2")
is_online = wait_for_link(90)
log(
    f"back at their public addresses: online {is_online}, problems {get_friend(anna)['problem']}, {get_friend(boris)['problem']}"
)
sys.exit(0 if is_online else 3)
