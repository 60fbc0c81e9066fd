"""The cases of docs/blocked.md: friends on one local network that has no uplink."""

import subprocess
import sys
from pathlib import Path

from cases import make_friends, start_vpn, wait_for_link
from network import FAKETIME_PREFIX, PORT, Host, Network, wait_until

DISCOVERY_PORT = 47475
ROUTER_IP = "192.168.77.1"

# Prints the length and the content of the next datagram to the port in its argument.
CAPTURE_SCRIPT = """
import socket, sys
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.settimeout(150)
receiver.bind(("", int(sys.argv[1])))
print(receiver.recv(2000).hex())
"""


def add_lan_host(network: Network, name: str) -> Host:
    host, index = Host(network, name), network.allocate_index()
    host.connect("eth0", network.internet, f"port{index}")
    network.internet.configure(f"link set port{index} master bridge0")
    set_lease(host, 10 + index)
    return host


def set_lease(host: Host, number: int) -> None:
    host.configure("address flush dev eth0", f"address add 192.168.77.{number}/24 brd + dev eth0")


def separate_friends(network: Network) -> tuple[Host, Host]:
    """Returns two stopped friends, neither of which knows the other's new address."""
    hosts = add_lan_host(network, "anna"), add_lan_host(network, "boris")
    for host in hosts:
        host.start()
    make_friends(*hosts)
    for number, host in enumerate(hosts, start=20):
        host.stop()
        set_lease(host, number)
    return hosts


def is_discovering(host: Host) -> bool:
    return f":{DISCOVERY_PORT}" in host.run("ss", "-uln")


def wait_for_discovery_state(host: Host, expected: str) -> None:
    wait_until(lambda: host.get_status()["discovery_state"] == expected, f"discovery is {expected}")


def expect_refusal(host: Host, expected: str, *arguments: str) -> None:
    command = ["ip", "netns", "exec", host.name, *host.build_command(*arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1 and expected in result.stderr, result


def test_typed_address_connects_and_is_stored(network: Network) -> None:
    anna, boris = separate_friends(network)
    for host in (anna, boris):
        host.start()
    assert not is_discovering(anna), "discovery is on by default"
    expect_refusal(anna, "is off", "friend", "discover")
    expect_refusal(anna, "not an IP address", "friend", "address", "boris", "192.168.77.300")
    anna.run_vesna("friend", "address", "boris", "192.168.77.21")
    wait_for_link(anna, boris)

    boris.stop()
    set_lease(boris, 31)
    anna.run_vesna("friend", "address", "boris", f"192.168.77.31:{PORT}")
    anna.stop()
    set_lease(anna, 30)
    for host in (anna, boris):
        host.start()
    wait_for_link(anna, boris)
    assert not anna.has_stored_text("192.168.77.21"), "the replaced address is stored"


def test_discovery_finds_friends_after_new_leases(network: Network) -> None:
    anna, boris = separate_friends(network)
    anna.start(lan_discovery=True)
    datagrams = [
        bytes.fromhex(boris.run(sys.executable, "-c", CAPTURE_SCRIPT, str(DISCOVERY_PORT)))
        for _ in range(2)
    ]
    assert [len(datagram) for datagram in datagrams] == [1100, 1100]
    equal_count = sum(first == second for first, second in zip(*datagrams, strict=True))
    assert equal_count < 40 and bytes([192, 168, 77, 20]) not in datagrams[0]
    boris.start()
    boris.run_vesna("friend", "discover", "--enable")
    wait_for_link(anna, boris)


def add_router(network: Network, host: Host) -> None:
    network.internet.configure(
        "link set bridge0 address 02:00:00:00:00:01", f"address add {ROUTER_IP}/24 dev bridge0"
    )
    host.configure(f"route add default via {ROUTER_IP}")


def replace_default_route(host: Host) -> None:
    """Starts a VPN that keeps only a route to its server through the router."""
    host.configure(f"route add 192.0.2.9 via {ROUTER_IP}")
    start_vpn(host)


def test_discovery_is_silent_on_another_network(network: Network, has_vpn: bool = False) -> None:
    anna, boris = separate_friends(network)
    router = network.internet
    add_router(network, anna)
    if has_vpn:
        replace_default_route(anna)
    anna.start(lan_discovery=True)
    wait_for_discovery_state(anna, "running")
    anna.stop()

    # A café has the same subnet, and another router.
    router.configure("link set bridge0 address 02:00:00:00:00:02")
    anna.configure("neighbour flush all")
    boris.start_counter("ip saddr 192.168.77.20 udp dport != 9")
    anna.start_counter(f"udp dport {DISCOVERY_PORT}")
    anna.start(lan_discovery=True)
    wait_for_discovery_state(anna, "other_network")
    expect_refusal(anna, "another network", "friend", "discover")
    boris.start(lan_discovery=True)
    wait_until(lambda: anna.read_counter() >= 2, "Anna has received two broadcasts")
    assert boris.read_counter() == 0, "Anna has broadcast or dialed"
    anna.run_vesna("friend", "discover", "--enable")
    wait_for_link(anna, boris)


def test_discovery_behind_a_vpn_is_silent_on_another_network(network: Network) -> None:
    test_discovery_is_silent_on_another_network(network, has_vpn=True)


def test_device_access_follows_the_router_and_not_the_vpn(network: Network) -> None:
    anna = add_lan_host(network, "anna")
    add_router(network, anna)
    anna.start()

    def get_state() -> str:
        return anna.query_json("device", "list")[0]["state"]

    anna.run_vesna("device", "listen", "192.168.77.11:20500")
    replace_default_route(anna)
    assert get_state() == "listening"

    # Access that is turned on behind the VPN outlasts it, and ends behind another router.
    anna.run_vesna("device", "listen", "192.168.77.11:20500")
    anna.configure(f"route replace default via {ROUTER_IP}")
    assert get_state() == "listening"
    anna.configure("route replace default dev vpn0")
    network.internet.configure("link set bridge0 address 02:00:00:00:00:02")
    anna.configure("neighbour flush all")
    assert get_state() == "other_network"


def test_discovery_ends_after_ten_minutes_and_excludes_a_proxy(network: Network) -> None:
    anna = add_lan_host(network, "anna")
    clock_path = Path(network.directory, "clock")
    clock_path.write_text("+0")
    anna.environment = [
        *FAKETIME_PREFIX[1:],
        f"FAKETIME_TIMESTAMP_FILE={clock_path}",
        "FAKETIME_NO_CACHE=1",
    ]
    anna.start(lan_discovery=True)
    wait_for_discovery_state(anna, "running")
    assert is_discovering(anna)
    clock_path.write_text("+10m")
    wait_for_discovery_state(anna, "idle")
    wait_until(lambda: not is_discovering(anna), "the port is closed")
    anna.run_vesna("friend", "discover")
    assert is_discovering(anna)
    anna.run_vesna("friend", "discover", "--disable")
    wait_until(lambda: not is_discovering(anna), "the port is closed")
    wait_until(lambda: not anna.has_stored_text("192.168.77.0"), "the network is erased")

    anna.update_settings(proxy="127.0.0.1:1080")
    expect_refusal(anna, "bypass the proxy", "friend", "discover", "--enable")
    assert anna.get_status()["discovery_state"] == "off"
