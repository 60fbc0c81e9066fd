"""Nodes behind the filters of docs/blocked.md."""

import json
import re
import subprocess
import sys
from pathlib import Path

from cases import (
    count_beacons,
    fetch_file,
    list_invite_addresses,
    make_friends,
    start_triangle,
    start_vpn,
    wait_for_link,
    wait_for_transport,
)
from network import PORT, Host, Network, wait_until
from shutdown_cases import DISCOVERY_PORT, add_lan_host, wait_for_discovery_state

# Drops an address's TCP for good after its fourth `ClientHello` at more than one in 400 ms.
HANDSHAKE_LIMIT_RULES = """
table ip handshake_limit {
    set blocked { type ipv4_addr; flags dynamic; }
    chain forward {
        type filter hook forward priority raw
        meta l4proto tcp @ih,0,16 0x1603 @ih,40,8 1 iifname "lan" \\
            limit rate over 150/minute burst 3 packets add @blocked { ip daddr }
        ip daddr @blocked drop
    }
}
"""

# Drops each flow, on UDP and on TCP, once it has passed a limit.
FREEZE_RULES = """
table ip freeze {
    chain forward {
        type filter hook forward priority mangle
        LIMIT drop
    }
}
"""

# Saves the first TLS record that arrives at a port.
RECORD_SCRIPT = """
import os, socket, sys
stream = socket.create_server(("", int(sys.argv[1]))).accept()[0].makefile("rb")
with open(sys.argv[2] + ".new", "wb") as file:
    file.write(stream.read(int.from_bytes(stream.read(5)[3:], "big")))
os.rename(sys.argv[2] + ".new", sys.argv[2])
"""

MANUAL_DIRECTORY = Path(__file__).parents[2] / "docs"
PROXY_USER, PROXY_PASSWORD = "proxy-user-7f3a", "пароль with spaces:@/"

# Those of a rustls 0.23 client with its defaults and ALPN that dials an IP address.
DEFAULT_EXTENSION_TYPES = {5, 10, 11, 13, 16, 23, 35, 43, 45, 51}


def parse_extension_types(hello: bytes) -> set[int]:
    offset = 38
    for prefix_len in (1, 2, 1):  # The session ID, the cipher suites and the compression methods.
        offset += prefix_len + int.from_bytes(hello[offset : offset + prefix_len], "big")
    offset += 2
    extension_types = set()
    while offset < len(hello):
        extension_types.add(int.from_bytes(hello[offset : offset + 2], "big"))
        offset += 4 + int.from_bytes(hello[offset + 2 : offset + 4], "big")
    return extension_types


def test_client_hello_has_the_extensions_of_a_default_client(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    vera.start()
    code = vera.create_invite(anna)
    vera.stop()
    hello_path = network.directory / "hello"
    vera.spawn(sys.executable, "-c", RECORD_SCRIPT, str(PORT), hello_path)
    anna.start()
    anna.accept_invite(vera, code)
    wait_until(hello_path.exists, "a ClientHello has arrived")
    assert parse_extension_types(hello_path.read_bytes()) == DEFAULT_EXTENSION_TYPES


def test_tcp_link_stays_below_a_limit_on_handshakes(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.router.drop_udp()
    anna.router.run("nft", "-f", "-", stdin_text=HANDSHAKE_LIMIT_RULES)
    vera.start_counter(f"tcp dport {PORT} tcp flags syn")
    anna.start()
    vera.start()
    make_friends(vera, anna)

    def is_blocked() -> bool:
        return "elements" in anna.router.run("nft", "list set ip handshake_limit blocked")

    wait_until(lambda: vera.read_counter() >= 13 or is_blocked(), "all connections are open")
    assert not is_blocked(), "the handshakes have exceeded the limit"
    wait_for_transport(anna, vera, "tcp")
    fetch_file(vera, anna, 5_000_000)


def wait_for_problem(host: Host, friend: Host, expected: str) -> None:
    wait_until(lambda: host.get_friend(friend)["problem"] == expected, f"{expected} is reported")


def start_proxy(host: Host) -> subprocess.Popen:
    options = ["-p", "1080", "-u", PROXY_USER, "-P", PROXY_PASSWORD]
    process = host.spawn("microsocks", *options, stderr=subprocess.DEVNULL)
    wait_until(lambda: ":1080" in host.run("ss", "-tln"), "the proxy listens")
    return process


def write_password(network: Network, password: str = PROXY_PASSWORD) -> list[str]:
    """Returns the options that give the user name and `password`."""
    path = network.directory / "password"
    path.write_text(f"{password}\n")
    return ["--user", PROXY_USER, "--password-file", str(path)]


def test_proxy_password_is_sent_and_stays_secret(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    proxy = network.add_public_host("proxy")
    start_proxy(proxy)
    address, passphrase_path = f"{proxy.public_ip}:1080", network.directory / "passphrase"
    passphrase_path.write_text("five words for the node")
    anna.run_vesna("passphrase", "--new-passphrase-file", passphrase_path)
    anna.passphrase_options = ["--passphrase-file", passphrase_path]
    anna.start(proxy=address)
    vera.start()
    anna.run_vesna("proxy", "set", address, *write_password(network, "wrong"))
    anna.accept_invite(vera, vera.create_invite(anna))
    wait_for_problem(anna, vera, "proxy_rejects_password")
    anna.run_vesna("proxy", "set", address, *write_password(network))
    wait_for_link(anna, vera)

    anna.stop()
    command = anna.build_command("run", "--log-level", "trace", *anna.passphrase_options)
    with (anna.directory / "log").open("w") as log:
        anna.process = anna.spawn(*command, stderr=log)
    wait_until((anna.directory / "api.json").exists, "Anna has started")
    wait_for_link(anna, vera)
    assert anna.get_status()["proxy"] == {"address": address, "target": None, "has_password": True}
    pasted = anna.build_command("proxy", "set", f"socks5://{PROXY_USER}:{PROXY_PASSWORD}@{address}")
    outputs = [
        anna.run("sh", "-c", '! "$@" 2>&1', "sh", *pasted),
        anna.run_vesna("status"),
        json.dumps([anna.get_status(), anna.get_friend(vera)], ensure_ascii=False),
    ]
    files = [path for path in anna.directory.rglob("*") if path.is_file()]
    for content in [*map(str.encode, outputs), *map(Path.read_bytes, files)]:
        assert PROXY_USER.encode() not in content and PROXY_PASSWORD.encode() not in content

    # The password is not offered to another proxy, and is forgotten with its own.
    for setting in ("127.0.0.1:1080", address):
        anna.update_settings(proxy=setting)
    wait_for_problem(anna, vera, "proxy_needs_password")


def test_friend_with_a_proxy_is_never_contacted_directly(network: Network) -> None:
    anna, vera, boris, proxy = map(network.add_public_host, ["anna", "vera", "boris", "proxy"])
    anna.set_name_server(vera.public_ip)
    anna.start()
    vera.start(advertised_addresses=["vera.example"])
    boris.start()
    for inviter, acceptor in [(vera, anna), (boris, anna), (boris, vera)]:
        make_friends(inviter, acceptor)
    address = f"{proxy.public_ip}:1080"
    vera.stop()
    anna.run_vesna("proxy", "set", address, "--friend", "vera", *write_password(network))
    anna.stop()
    # Vera was offline, so she goes on dialing. Only the kernel answers, with empty segments.
    kernel_replies = f"tcp sport {PORT} ip length <= 60"
    vera.start_counter(f"{kernel_replies} accept; ip saddr {anna.public_ip}")
    anna.start_counter(f"ip saddr {vera.public_ip} tcp flags syn")
    anna.start()
    # Before Anna's node has its port, her kernel would answer Vera's UDP dials with ICMP.
    vera.start(advertised_addresses=["vera.example"])
    wait_for_transport(anna, boris, "udp")
    wait_for_problem(anna, vera, "proxy_unreachable")
    wait_until(lambda: anna.read_counter() >= 3, "Vera has dialed over TCP")
    assert not anna.get_friend(vera)["online"]

    proxy_process = start_proxy(proxy)
    wait_for_transport(anna, vera, "tcp")
    fetch_file(vera, anna)
    assert anna.get_friend(boris)["transport"] == "udp"
    assert anna.get_status()["addresses"] == [f"{anna.public_ip}:{PORT}"]

    # From now on, Vera does not dial Anna either, also after a restart.
    anna.run("nft", "delete", "table", "inet", "observer")
    anna.start_counter(f"ip saddr {vera.public_ip}")
    proxy_process.kill()
    vera.stop()
    vera.start()
    wait_for_problem(vera, anna, "friend_has_proxy")
    assert (anna.read_counter(), vera.read_counter()) == (0, 0)
    vera.run_vesna("friend", "address", "anna", f"{anna.public_ip}:{PORT}")
    wait_until(lambda: anna.read_counter() > 0, "Vera has dialed the address that she typed")

    anna.run_vesna("proxy", "remove", "--friend", "vera")
    wait_for_transport(anna, vera, "udp")


def test_friend_stops_dialing_before_the_proxy_has_connected(
    network: Network, options: tuple[str, ...] = ("--friend", "vera"), has_udp: bool = True
) -> None:
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    if not has_udp:
        anna.drop_udp()
    anna.start()
    vera.start()
    make_friends(anna, vera)
    anna.run_vesna("proxy", "set", "127.0.0.1:9", *options)
    wait_until(lambda: not vera.get_friend(anna)["online"], "the link is down")
    anna.start_counter(f"ip saddr {vera.public_ip}")
    vera.start_counter(f"ip saddr {anna.public_ip}")
    for _ in range(2):
        wait_until(lambda: vera.get_friend(anna)["problem"] != "connecting", "a dial is overdue")
        assert (anna.read_counter(), vera.read_counter()) == (0, 0)
        assert vera.get_friend(anna)["problem"] == "friend_has_proxy"
        vera.stop()
        vera.start()
    anna.run_vesna("proxy", "remove", *options)
    wait_for_link(anna, vera)


def test_friend_on_tcp_stops_dialing_a_node_that_sets_a_proxy_for_all(network: Network) -> None:
    test_friend_stops_dialing_before_the_proxy_has_connected(network, (), has_udp=False)


def test_only_the_typed_address_of_a_friend_with_a_proxy_is_dialed(network: Network) -> None:
    anna, vera, other, proxy = map(network.add_public_host, ["anna", "vera", "other", "proxy"])
    proxy_process = start_proxy(proxy)
    anna.start()
    vera.start()
    make_friends(anna, vera)
    address = f"{proxy.public_ip}:1080"
    anna.run_vesna("proxy", "set", address, "--friend", "vera", *write_password(network))
    wait_for_transport(anna, vera, "tcp")
    proxy_process.kill()
    wait_until(lambda: not vera.get_friend(anna)["online"], "the link is down")
    anna.start_counter(f"ip saddr {vera.public_ip}")
    other.start_counter(f"ip saddr {vera.public_ip} tcp dport {PORT}")
    vera.run_vesna("friend", "address", "anna", other.public_ip)
    wait_until(lambda: other.read_counter() > 1, "Vera has dialed the typed address twice")
    assert anna.read_counter() == 0
    # This is the address of the invite, so it is not new.
    vera.run_vesna("friend", "address", "anna", anna.public_ip)
    wait_until(lambda: anna.read_counter() > 0, "Vera has dialed the address of the invite")


def test_replaced_address_of_a_friend_with_a_proxy_is_not_dialed(network: Network) -> None:
    anna, vera, other = map(network.add_public_host, ["anna", "vera", "other"])
    anna.start()
    vera.start()
    make_friends(anna, vera)
    anna.run_vesna("proxy", "set", "127.0.0.1:9", "--friend", "vera")
    wait_until(lambda: vera.get_friend(anna)["problem"] == "friend_has_proxy", "Vera is told")
    anna.stop()
    for address in (anna.public_ip, "", other.public_ip):
        vera.run_vesna("friend", "address", "anna", address)
    anna.start_counter(f"ip saddr {vera.public_ip}")
    other.start_counter(f"ip saddr {vera.public_ip} tcp dport {PORT}")
    wait_until(lambda: other.read_counter() > 1, "Vera has dialed the last address twice")
    assert anna.read_counter() == 0


def test_beacons_for_a_friend_with_a_proxy_punch_no_hole(network: Network) -> None:
    anna, boris, _ = start_triangle(network)
    routers = [anna.router, boris.router]
    for router, other in zip(routers, reversed(routers), strict=True):
        router.start_counter(f"ip saddr {other.public_ip}")
    anna.start_counter("tcp dport 9")
    anna.accept_invite(boris, boris.create_invite(anna), "--proxy", "127.0.0.1:9")
    # Boris sends his only as an answer to Anna's.
    wait_until(lambda: count_beacons(anna) and count_beacons(boris), "both have sent a beacon")
    dial_count = anna.read_counter()
    wait_until(lambda: anna.read_counter() > dial_count + 6, "Anna has dialed again")
    assert [router.read_counter() for router in routers] == [0, 0]


def test_discovery_and_a_typed_address_do_not_bypass_a_proxy(network: Network) -> None:
    anna, boris = add_lan_host(network, "anna"), add_lan_host(network, "boris")
    anna.start()
    boris.start()
    make_friends(anna, boris)
    # A friend that has been told of the proxy would broadcast nothing.
    boris.stop()
    anna.run_vesna("proxy", "set", "127.0.0.1:9", "--friend", "boris")
    boris.start()
    boris.start_counter("meta l4proto udp ip saddr 192.168.77.11")
    anna.start_counter(f"udp dport {DISCOVERY_PORT} ip saddr 192.168.77.12")
    wait_until(lambda: not boris.get_friend(anna)["online"], "the link is down")
    anna.run_vesna("friend", "address", "boris", "192.168.77.12")
    for host in (anna, boris):
        host.run_vesna("friend", "discover", "--enable")
        wait_for_discovery_state(host, "running")
    wait_until(lambda: anna.read_counter() >= 2, "Anna has received two broadcasts")
    assert boris.read_counter() == 0 and not anna.get_friend(boris)["online"]


def test_link_through_a_proxy_publishes_no_address(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    hidden_ip = "192.0.2.77"
    anna.configure(f"address add {hidden_ip}/24 dev eth0")
    start_vpn(anna)
    anna.router.run("nft", "flush chain inet router input")
    start_proxy(anna.router)
    anna.start()
    vera.start()
    options = ["--proxy", f"{anna.router.lan_ip}:1080", *write_password(network)]
    anna.accept_invite(vera, vera.create_invite(anna), *options)
    wait_for_link(anna, vera)
    fetch_file(vera, anna)
    # The VPN drops. Its kill switch would still let the local network, and so the proxy, pass.
    anna.configure("link del vpn0", f"route replace default via {anna.router.lan_ip}")
    assert list_invite_addresses(anna, "boris") == [f"192.168.1.2:{PORT}"]
    assert not any(map(vera.has_stored_text, ["10.8.0.2", "192.168.1.2", hidden_ip]))


def test_restored_backup_keeps_the_proxy_of_a_friend(network: Network) -> None:
    anna, restored = network.add_home_host("anna"), network.add_home_host("restored")
    vera, proxy = network.add_public_host("vera"), network.add_public_host("proxy")
    vera.start_counter(f"ip saddr {{ {anna.router.public_ip}, {restored.router.public_ip} }}")
    start_proxy(proxy)
    anna.start()
    vera.start()
    options = ["--proxy", f"{proxy.public_ip}:1080", *write_password(network)]
    anna.accept_invite(vera, vera.create_invite(anna), *options)
    wait_for_link(anna, vera)
    anna.stop()
    restored.restore_backup(anna)
    restored.start()
    restored.run_vesna("friend", "restore", "vera")
    wait_until(lambda: restored.get_friend(vera)["online"], "the restored node is connected")
    assert vera.read_counter() == 0
    assert restored.query_json("friend", "invite", "dina", *options)[0]["addresses"] == []


def test_backup_that_is_older_than_a_proxy_sends_no_direct_packet(network: Network) -> None:
    anna, restored = network.add_home_host("anna"), network.add_home_host("restored")
    vera, proxy = network.add_public_host("vera"), network.add_public_host("proxy")
    vera.start_counter(f"ip saddr {restored.router.public_ip}")
    start_proxy(proxy)
    anna.start()
    vera.start()
    make_friends(vera, anna)
    anna.stop()
    restored.restore_backup(anna)
    restored.start()
    command = restored.build_command("friend", "restore", "vera")
    refusal = restored.run("sh", "-c", '! "$@" 2>&1', "sh", *command)
    assert "--proxy" in refusal and restored.get_friend(vera)["problem"] == "held"
    restored.run(*command, "--proxy", f"{proxy.public_ip}:1080", *write_password(network))
    wait_until(lambda: restored.get_friend(vera)["online"], "the restored node is connected")
    assert vera.read_counter() == 0


def read_obfs4_recipe(page_name: str) -> list[str]:
    """Returns the commands for the bridge and for its user."""
    text = (MANUAL_DIRECTORY / page_name).read_text()
    return re.findall(r"^    export TOR_PT.*\n(?:    .*\n)+", text, re.MULTILINE)


def test_obfs4_recipe_of_the_manual_connects(network: Network) -> None:
    anna, boris = network.add_home_host("anna"), network.add_public_host("boris")
    bridge_script, client_script = read_obfs4_recipe("blocked.md")
    assert read_obfs4_recipe("blocked.ru.md") == [bridge_script, client_script]

    def run_script(host: Host, script: str) -> Path:
        script = script.replace("47474", str(PORT)).replace("192.0.2.7", boris.public_ip)
        home = host.directory.with_suffix(".home")
        home.mkdir(exist_ok=True)
        vesna = " ".join(map(str, host.build_command()))
        prelude = f'export HOME={home}; cd; exec >output 2>&1; vesna() {{ {vesna} "$@"; }}'
        # The end of the PID namespace ends the script's processes.
        host.spawn("unshare", "--pid", "--kill-child", "sh", "-c", f"{prelude}\n{script}")
        return home / "output"

    output_path = run_script(boris, bridge_script)
    wait_until(lambda: output_path.exists() and "DONE" in output_path.read_text(), "a bridge runs")
    (network.directory / "anna.home").mkdir()
    certificate = re.search(r"cert=[^,]+", output_path.read_text())[0]
    (network.directory / "anna.home" / "cert.txt").write_text(certificate)
    is_tls = "meta l4proto tcp @ih,0,24 0x160301"
    boris.start_counter(f'iifname "wan" {is_tls} counter; iifname "wan" th dport {PORT}')
    anna.start()
    boris.start()
    anna.accept_invite(boris, boris.create_invite(anna), "--proxy", "127.0.0.1:9")
    run_script(anna, client_script)
    wait_for_transport(anna, boris, "tcp")
    fetch_file(boris, anna, 5_000_000)
    counters = re.findall(r"packets (\d+)", boris.run("nft", "list table inet observer"))
    assert counters == ["0", "0"]


def test_link_that_freezes_is_reported_as_filtered(
    network: Network, limit: str = "ct packets > 25"
) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    anna.stop()
    anna.router.run("nft", "-f", "-", stdin_text=FREEZE_RULES.replace("LIMIT", limit))
    # Only a flow that starts after the rule has its packets counted.
    anna.router.run("conntrack", "--flush")
    anna.start()
    wait_until(lambda: "vera: the link looks filtered" in anna.run_vesna("status"), "it is named")
    assert "looks filtered" in anna.run_vesna("friend", "list")
    anna.router.run("nft", "delete", "table", "ip", "freeze")
    wait_until(lambda: anna.get_status()["filtered_friends"] == [], "the report has ended")
    wait_for_link(anna, vera)


def test_handshake_that_freezes_is_reported_as_filtered(network: Network) -> None:
    test_link_that_freezes_is_reported_as_filtered(network, "ct bytes > 20000")


def test_outage_is_not_reported_as_filtered(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    anna.router.configure("link set wan down")

    def is_outage_reported() -> bool:
        friend = anna.get_friend(vera)
        assert not friend["is_filtered"]
        return friend["problem"] == "no_response"

    wait_until(is_outage_reported, "the outage is reported")
