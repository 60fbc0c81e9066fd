"""The cases of docs/friends.md, and those of `*_cases.py`, each in a network of its own."""

import importlib
import os
import re
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import FAKETIME_PREFIX, PORT, Host, Network, wait_until

CURL_TIMEOUT_STATUS = 28


def wait_for_link(first, second):
    description = f"{first.friend_name} and {second.friend_name} are connected"
    wait_until(
        lambda: first.get_friend(second)["online"] and second.get_friend(first)["online"],
        description,
    )


def make_friends(inviter, acceptor):
    acceptor.accept_invite(inviter, inviter.create_invite(acceptor))
    wait_for_link(inviter, acceptor)


def count_beacons(*hosts):
    return sum(host.get_status()["counters"]["sent_beacon_count"] for host in hosts)


def start_triangle(network, ip_version=4, is_anna_symmetric=False):
    """Returns Anna and Boris, who are at home and not friends yet, and their public friend Vera."""
    anna = network.add_home_host("anna", ip_version, is_anna_symmetric)
    boris = network.add_home_host("boris", ip_version)
    vera = network.add_public_host("vera", ip_version)
    for host in (anna, boris, vera):
        host.start()
    for host in (anna, boris):
        make_friends(vera, host)
    return anna, boris, vera


def wait_for_transport(first, second, expected):
    wait_until(
        lambda: (
            first.get_friend(second)["transport"]
            == second.get_friend(first)["transport"]
            == expected
        ),
        f"{first.friend_name} and {second.friend_name} are connected over {expected}",
    )


def fetch_file(source, downloader, size=300_000, interrupt=lambda: None):
    """`interrupt` is called once `vesna get` has started."""
    content = os.urandom(size)
    share = source.directory.with_name("share")
    share.mkdir()
    (share / "interview.mp3").write_bytes(content)
    source.run_vesna("share", "add", share)
    [file] = source.query_json("share", "files")
    output_path = share.with_name("output")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(downloader.run_vesna, "get", file["hash"], "--output", output_path)
        interrupt()
        result.result()
    assert output_path.read_bytes() == content


def test_symmetric_nat_reaches_a_public_friend(network):
    anna, vera = network.add_home_host("anna", is_symmetric=True), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    fetch_file(anna, vera)


def test_two_nats_connect_through_a_beacon(network, ip_version=4):
    anna, boris, vera = start_triangle(network, ip_version)
    make_friends(anna, boris)
    assert (count_beacons(anna, boris), len(vera.query_json("friend", "list"))) == (1, 2)
    vera.stop()
    fetch_file(anna, boris)

    # The stored addresses are enough after a restart.
    anna.stop()
    anna.router.run("conntrack", "--flush")
    boris.router.run("conntrack", "--flush")
    anna.start()
    wait_for_link(anna, boris)


def test_two_ipv6_firewalls_connect_through_a_beacon(network):
    test_two_nats_connect_through_a_beacon(network, ip_version=6)


def test_two_nats_without_a_mesh_connect_by_mutual_invites(network):
    anna, boris = network.add_home_host("anna"), network.add_home_host("boris")
    for host in (anna, boris):
        host.start(advertised_addresses=[host.router.public_ip])
    anna_code, boris_code = anna.create_invite(boris), boris.create_invite(anna)
    anna.accept_invite(boris, boris_code, "--same-person")
    assert anna.get_friend(boris)["problem"] in ("connecting", "inviter_unreachable")
    boris.accept_invite(anna, anna_code, "--same-person")
    wait_for_link(anna, boris)
    fetch_file(anna, boris)


def test_changed_address_is_found_through_a_beacon(network):
    anna, boris, _ = start_triangle(network)
    make_friends(anna, boris)
    anna.router.change_public_ip("203.0.113.99")
    wait_until(lambda: not boris.get_friend(anna)["online"], "the link is down")
    wait_for_link(anna, boris)
    assert count_beacons(anna) >= 1


def test_two_changed_addresses_are_found_after_a_restart(network):
    anna, boris, _ = start_triangle(network)
    make_friends(anna, boris)
    for host, public_ip in ((anna, "203.0.113.98"), (boris, "203.0.113.99")):
        host.stop()
        host.router.change_public_ip(public_ip)
    anna.start()
    boris.start()
    wait_for_link(anna, boris)


def test_host_name_follows_a_changed_address(network):
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.set_host_names({"vera.example": vera.public_ip})
    anna.start()
    vera.start(advertised_addresses=["vera.example"])
    make_friends(vera, anna)

    anna.set_host_names({})
    vera.configure(
        f"address del {vera.public_ip}/24 dev wan", "address add 203.0.113.99/24 dev wan"
    )
    wait_until(lambda: anna.get_friend(vera)["problem"] == "host_not_found", "the name is reported")
    anna.set_host_names({"vera.example": "203.0.113.99"})
    wait_for_link(anna, vera)


def test_symmetric_nat_and_another_nat_need_port_mapping(network):
    anna, boris, _ = start_triangle(network, is_anna_symmetric=True)
    boris.router.start_upnp_mock()
    anna.accept_invite(boris, boris.create_invite(anna))
    wait_until(lambda: count_beacons(anna) and count_beacons(boris), "both have sent a beacon")
    # Each beacon has made the other node dial, and each router has dropped those dials.
    drop_counts = [host.router.count_dropped_packets() for host in (anna, boris)]
    wait_until(
        lambda: all(
            host.router.count_dropped_packets() >= count + 6
            for host, count in zip((anna, boris), drop_counts, strict=True)
        ),
        "both routers have dropped further dials",
    )
    wait_until(
        lambda: anna.get_friend(boris)["problem"] == "inviter_unreachable", "the cause is reported"
    )
    assert boris.router.list_port_mappings() == []

    boris.stop()
    boris.start(port_mapping=True)
    wait_for_link(anna, boris)
    expected = {"state": "mapped", "address": f"{boris.router.public_ip}:{PORT}"}
    assert boris.get_status()["port_mapping"] == expected
    boris.stop()
    wait_until(lambda: boris.router.list_port_mappings() == [], "the mapping is removed")


def test_port_mapping_without_upnp_is_reported(network):
    anna = network.add_home_host("anna")
    anna.start(port_mapping=True)
    wait_until(
        lambda: anna.get_status()["port_mapping"]["state"] == "failed", "the failure is reported"
    )


def test_udp_dropped_at_either_or_both_ends_falls_back_to_tcp(network):
    anna, vera = network.add_home_host("anna", is_symmetric=True), network.add_public_host("vera")
    anna.router.drop_udp()
    anna.start()
    vera.start()
    make_friends(vera, anna)
    wait_for_transport(anna, vera, "tcp")
    anna.router.pass_udp()
    wait_for_transport(anna, vera, "udp")
    vera.drop_udp()
    wait_for_transport(anna, vera, "tcp")
    anna.router.drop_udp()
    anna.stop()
    anna.start()
    wait_for_transport(anna, vera, "tcp")
    fetch_file(anna, vera)


def test_download_survives_the_loss_and_the_return_of_udp(network):
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start(upload_limit_kbit=2000)
    make_friends(vera, anna)

    def wait_for_progress():
        def count_bytes():
            return sum(row["verified_bytes"] for row in anna.query_json("download", "list"))

        start_count = count_bytes()
        wait_until(lambda: count_bytes() > start_count + 200_000, "the download has moved")

    def switch_transports():
        wait_for_progress()
        for change, transport in ((anna.router.drop_udp, "tcp"), (anna.router.pass_udp, "udp")):
            change()
            wait_for_transport(anna, vera, transport)
            wait_for_progress()

    fetch_file(vera, anna, 8_000_000, switch_transports)


def test_two_nats_without_udp_connect_through_port_mapping(network):
    anna, boris = network.add_home_host("anna"), network.add_home_host("boris")
    boris.router.start_upnp_mock()
    for host in (anna, boris):
        host.router.drop_udp()
        host.start(port_mapping=host is boris)
    wait_until(lambda: boris.get_status()["port_mapping"]["state"] == "mapped", "the port is open")
    make_friends(boris, anna)
    wait_for_transport(anna, boris, "tcp")
    fetch_file(anna, boris)


def test_proxy_hides_the_address_of_its_user(network):
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    proxy = network.add_public_host("proxy")
    proxy.set_host_names({"vera.example": vera.public_ip})
    vera.start_counter(f"ip saddr {anna.router.public_ip}")
    anna.start(proxy=f"socks5://{proxy.public_ip}:1080")
    vera.start(advertised_addresses=["vera.example"])
    anna.accept_invite(vera, vera.create_invite(anna))
    wait_until(
        lambda: anna.get_friend(vera)["problem"] == "proxy_unreachable", "the proxy is reported"
    )
    proxy.spawn("microsocks", "-p", "1080", stderr=subprocess.DEVNULL)
    wait_for_transport(anna, vera, "tcp")
    fetch_file(vera, anna)
    assert vera.read_counter() == 0
    assert anna.get_status()["addresses"] == []


def test_friend_cannot_bypass_the_proxy(network):
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(anna, vera)
    anna.stop()
    anna.start(proxy="127.0.0.1:1080", port_mapping=True)
    wait_until(
        lambda: anna.get_friend(vera)["problem"] in ("proxy_unreachable", None),
        "the proxy is reported",
    )
    assert not anna.get_friend(vera)["online"]
    anna.start_counter(f"tcp dport {PORT} tcp flags syn")
    wait_until(lambda: anna.read_counter() >= 3, "Vera has dialed over TCP")
    assert not anna.get_friend(vera)["online"]
    assert anna.get_status()["port_mapping"]["state"] == "disabled"


def test_tcp_dial_leaves_from_the_listen_address(network):
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    anna.configure("address add 203.0.113.99/24 dev wan")
    vera.start_counter(f"ip saddr {anna.public_ip}")
    vera.drop_udp()
    anna.start(listen=f"203.0.113.99:{PORT}")
    vera.start()
    make_friends(vera, anna)
    fetch_file(vera, anna)
    assert vera.read_counter() == 0


def test_tcp_port_sends_nothing_to_a_stranger(network):
    vera, client = network.add_public_host("vera"), network.add_public_host("client")
    vera.start()
    # No segment without data is longer than a SYN.
    client.start_counter(f"tcp sport {PORT} ip length > 60")
    for scheme, options in (("https", "--tlsv1.3"), ("https", "--tls-max 1.2"), ("http", "")):
        url = f"{scheme}://{vera.public_ip}:{PORT}/"
        curl = f"curl --noproxy '*' --insecure --max-time 3 {options} {url}"
        assert client.run("sh", "-c", f"{curl}; echo $?").strip() == str(CURL_TIMEOUT_STATUS)
    assert client.read_counter() == 0


def test_throttled_udp_moves_to_tcp(network):
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.router.throttle_udp(kilobytes_per_s=16)
    anna.start()
    vera.start()
    make_friends(vera, anna)
    fetch_file(vera, anna, 3_000_000, lambda: wait_for_transport(anna, vera, "tcp"))


def test_invite_has_no_address_that_a_vpn_hides(network):
    anna = network.add_home_host("anna")
    anna.configure(
        "address add 2001:db8:1::2/64 dev eth0",
        "route add default via 2001:db8:1::1",
        "tuntap add vpn0 mode tun",
        "link set vpn0 up",
        "address add 10.8.0.2/24 dev vpn0",
    )
    anna.start()
    [invite] = anna.query_json("friend", "invite", "boris")
    assert sorted(invite["addresses"]) == [f"192.168.1.2:{PORT}", f"[2001:db8:1::2]:{PORT}"]
    anna.configure("route replace default dev vpn0")
    [invite] = anna.query_json("friend", "invite", "vera")
    assert invite["addresses"] == [f"10.8.0.2:{PORT}"]


def test_listen_address_off_the_default_route_rules_out_dns_and_upnp(network):
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.configure(
        "tuntap add vpn0 mode tun", "link set vpn0 up", "address add 10.8.0.2/24 dev vpn0"
    )
    anna.set_host_names({"vera.example": vera.public_ip})
    anna.router.start_upnp_mock()
    anna.start(listen=f"10.8.0.2:{PORT}", port_mapping=True)
    vera.start(advertised_addresses=["vera.example"])
    code = vera.create_invite(anna)
    vera.stop()
    anna.accept_invite(vera, code)
    wait_until(lambda: anna.get_friend(vera)["problem"] == "host_not_found", "the name is reported")
    assert anna.get_status()["port_mapping"]["state"] == "failed"


def test_wrong_clock_keeps_the_monthly_count_and_is_named(network):
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    fetch_file(vera, anna, 3_000_000)
    warnings = []
    for offset_days in (400, -400, 0):
        anna.stop()
        anna.start(clock_offset_days=offset_days)
        wait_for_link(anna, vera)
        wait_until(lambda: anna.run_vesna("search", "interview"), "Vera answers a search")
        warnings.append("clock" in anna.run_vesna("status"))
    assert anna.get_status()["month_bytes"] >= 3_000_000
    assert warnings == [True, True, False]


def test_backup_that_is_restored_with_a_wrong_clock_connects(network):
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    restored = network.add_home_host("restored")
    restored.restore_backup(anna)
    # Vera stores a serial number above the backup's.
    anna.stop()
    anna.start()
    wait_for_link(anna, vera)
    anna.stop()
    restored.start(clock_offset_days=-400)
    restored.run_vesna("friend", "restore", vera.friend_name, "--direct")
    wait_until(lambda: restored.get_friend(vera)["online"], "Vera answers the restored node")


def test_expired_invite_stays_void_whatever_the_clock_says(network: Network) -> None:
    anna, stranger = network.add_public_host("anna"), network.add_public_host("stranger")
    anna.start_counter(f"udp dport {PORT}")
    # The clock passes the expiry and returns; it is reset; it was ahead when the invite was made.
    for offsets_days in ((0, 30, 0), (0, -3650), (30, 0)):
        anna.start(clock_offset_days=offsets_days[0])
        code = anna.create_invite(stranger)
        for offset_days in offsets_days[1:]:
            anna.stop()
            anna.start(clock_offset_days=offset_days)
        assert anna.get_friend(stranger)["problem"] == "invite_expired", offsets_days
        stranger.start()
        expected_count = anna.read_counter() + 10
        stranger.accept_invite(anna, code)
        wait_until(lambda count=expected_count: anna.read_counter() >= count, "the code is tried")
        assert anna.get_friend(stranger)["safety_number"] is None
        stranger.run_vesna("friend", "remove", anna.friend_name)
        anna.stop()
        stranger.stop()


def count_name_queries(network: Network, name: str, listen_ip: str, is_routed: bool) -> int:
    """Returns the DNS queries that a node on `listen_ip` sends for a friend's host `name`."""
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    anna.configure(
        "tuntap add vpn0 mode tun", "link set vpn0 up", "address add 10.8.0.2/24 dev vpn0"
    )
    if is_routed:
        anna.configure(f"route add default via {vera.public_ip}")
    anna.set_name_server(vera.public_ip)
    vera.start_counter("udp dport 53")
    vera.start(advertised_addresses=[name])
    code = vera.create_invite(anna)
    vera.stop()
    anna.start(listen=f"{listen_ip}:{PORT}")
    anna.accept_invite(vera, code)
    wait_until(lambda: anna.get_friend(vera)["problem"] == "host_not_found", "the name is reported")
    return vera.read_counter()


def test_dns_is_asked_for_an_ordinary_name(network: Network) -> None:
    assert count_name_queries(network, "vera.example", "0.0.0.0", True) > 0


def test_dns_is_not_asked_for_an_onion_name(network: Network) -> None:
    assert count_name_queries(network, f"{'a' * 56}.ONION.", "0.0.0.0", True) == 0


def test_dns_is_not_asked_from_a_loopback_address(network: Network) -> None:
    assert count_name_queries(network, "vera.example", "127.0.0.1", True) == 0


def test_dns_is_not_asked_while_a_vpn_has_no_default_route(network: Network) -> None:
    assert count_name_queries(network, "vera.example", "10.8.0.2", False) == 0


def test_unresolved_name_is_no_longer_reported_once_a_proxy_is_set(network: Network) -> None:
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    anna.spawn("microsocks", "-p", "1080", stderr=subprocess.DEVNULL)
    wait_until(lambda: ":1080" in anna.run("ss", "-tln"), "the proxy listens")
    vera.start(advertised_addresses=["vera.example"])
    code = vera.create_invite(anna)
    vera.stop()
    anna.start()
    anna.accept_invite(vera, code)
    for proxy, expected in [
        ("", "host_not_found"),
        ("127.0.0.1:1080", "inviter_unreachable"),
        ("", "host_not_found"),
    ]:
        anna.update_settings(proxy=proxy)
        wait_until(lambda problem=expected: anna.get_friend(vera)["problem"] == problem, expected)


def wait_for_address(host: Host, ip: str) -> None:
    wait_until(lambda: f"{ip}:{PORT}" in host.get_status()["addresses"], f"{ip} is an own address")


def test_friend_is_not_told_the_interface_that_a_dropped_vpn_uncovers(network: Network) -> None:
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    hidden_ip, marker_ip = "192.0.2.77", "192.0.2.78"
    # `wan` is the VPN. No packet passes `eth0`, as under a kill switch.
    anna.configure(
        "tuntap add eth0 mode tun",
        "link set eth0 up",
        f"address add {hidden_ip}/24 dev eth0",
        "route add default dev wan",
    )
    anna.start()
    vera.start()
    make_friends(vera, anna)
    anna.configure("route replace default dev eth0")
    wait_for_address(anna, hidden_ip)
    # The marker reaches Vera in the same signal as the interface's addresses would.
    anna.stop()
    anna.start(advertised_addresses=[marker_ip])
    wait_until(lambda: vera.has_stored_text(marker_ip), "Vera has stored Anna's addresses")
    assert not vera.has_stored_text(hidden_ip)

    anna.configure("route del default")
    [invite] = anna.query_json("friend", "invite", "boris")
    assert f"{hidden_ip}:{PORT}" not in invite["addresses"]


def list_invite_addresses(host: Host, name: str) -> list[str]:
    return host.query_json("friend", "invite", name)[0]["addresses"]


def start_vpn(host: Host) -> None:
    host.configure(
        "tuntap add vpn0 mode tun",
        "link set vpn0 up",
        "address add 10.8.0.2/24 dev vpn0",
        "route replace default dev vpn0",
    )


def test_invite_has_a_new_interface_only_once_it_carries_a_link(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    # `eth0` is the VPN. No packet passes `eth1`, as under a kill switch.
    anna.configure(
        "address add 198.18.0.2/24 dev eth0",
        "tuntap add eth1 mode tun",
        "link set eth1 up",
        "address add 192.0.2.77/24 dev eth1",
        "address add 10.1.0.2/24 dev eth1",
        "route replace default dev eth1",
    )
    anna.start()
    vera.start()
    anna.configure("route replace default via 192.168.1.1")
    make_friends(vera, anna)
    vpn_address = f"198.18.0.2:{PORT}"
    assert vpn_address in list_invite_addresses(anna, "boris")
    anna.configure("route replace default dev eth1")
    assert list_invite_addresses(anna, "dina") == [f"10.1.0.2:{PORT}"]
    vera.stop()
    wait_until(lambda: not anna.get_friend(vera)["online"], "the link is down")
    assert list_invite_addresses(anna, "egor") == [f"10.1.0.2:{PORT}"]
    anna.configure("route replace default via 192.168.1.1")
    assert vpn_address in list_invite_addresses(anna, "gleb")


def test_invite_after_a_start_without_the_vpn_omits_the_hidden_interface(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    # `eth0` is the VPN. No packet passes `eth1`, as under a kill switch.
    anna.configure(
        "tuntap add eth1 mode tun",
        "link set eth1 up",
        "address add 192.0.2.77/24 dev eth1",
        "address add 10.1.0.2/24 dev eth1",
    )
    anna.start()
    vera.start()
    make_friends(vera, anna)
    wait_until(lambda: anna.has_stored_text("eth0"), "the interface is stored")
    anna.stop()
    anna.configure("route replace default dev eth1")
    anna.start()
    assert list_invite_addresses(anna, "boris") == [f"10.1.0.2:{PORT}"]


def test_short_link_through_a_vpn_keeps_the_hidden_interface_out(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    # `eth0` is the VPN. No packet passes `eth1`, as under a kill switch.
    anna.configure(
        "tuntap add eth1 mode tun",
        "link set eth1 up",
        "address add 192.0.2.77/24 dev eth1",
        "address add 10.1.0.2/24 dev eth1",
        "route replace default dev eth1",
    )
    vera.start()
    anna.start()
    anna.configure("route replace default via 192.168.1.1")
    make_friends(vera, anna)
    vera.stop()
    wait_until(lambda: not anna.get_friend(vera)["online"], "the link is down")
    anna.configure("route replace default dev eth1")
    assert list_invite_addresses(anna, "boris") == [f"10.1.0.2:{PORT}"]


def test_start_before_the_network_keeps_the_public_address_in_invites(network: Network) -> None:
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    anna.stop()
    anna.configure("address flush dev wan")
    anna.start()
    anna.configure(
        f"address add {anna.public_ip}/24 dev wan", "route add default via 203.0.113.254"
    )
    wait_for_link(anna, vera)
    assert list_invite_addresses(anna, "boris") == [f"{anna.public_ip}:{PORT}"]


def test_start_before_the_network_maps_the_port_soon(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock()
    anna.configure("address flush dev eth0")
    anna.start(port_mapping=True)
    wait_until(lambda: anna.get_status()["port_mapping"]["state"] == "failed", "UPnP has failed")
    anna.configure("address add 192.168.1.2/24 dev eth0", "route add default via 192.168.1.1")
    wait_for_address(anna, anna.router.public_ip)


def test_start_with_only_ipv6_maps_the_port_soon(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock()
    anna.configure("address flush dev eth0")
    anna.configure("address add fd00::2/64 dev eth0 nodad", "route add ::/0 dev eth0")
    anna.start(port_mapping=True)
    wait_until(lambda: anna.get_status()["port_mapping"]["state"] == "failed", "UPnP has failed")
    anna.configure("address add 192.168.1.2/24 dev eth0", "route add default via 192.168.1.1")
    wait_for_address(anna, anna.router.public_ip)


def test_host_without_an_ipv4_default_route_does_not_repeat_upnp_early(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.configure("address add 239.255.255.250/32 dev lan autojoin")
    anna.router.start_counter("udp dport 1900")
    anna.configure("route del default", "route add 224.0.0.0/4 dev eth0")
    anna.configure("address add fd00::2/64 dev eth0 nodad", "route add ::/0 dev eth0")
    anna.start(port_mapping=True)
    wait_until(lambda: anna.get_status()["port_mapping"]["state"] == "failed", "UPnP has failed")
    packet_count = anna.router.read_counter()
    assert packet_count > 0, "the first search has not reached the router"
    time.sleep(15)
    assert anna.router.read_counter() == packet_count, "the search was repeated"


def test_invite_after_the_loss_of_the_default_route_is_private_or_refused(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.configure("address add 192.0.2.77/24 dev eth0")
    anna.start()
    assert len(list_invite_addresses(anna, "boris")) == 2
    anna.configure("route del default")
    assert list_invite_addresses(anna, "vera") == [f"192.168.1.2:{PORT}"]
    anna.configure("address del 192.168.1.2/24 dev eth0")
    command = anna.build_command("friend", "invite", "dina")
    assert "default route" in anna.run("sh", "-c", '! "$@" 2>&1', "sh", *command)


def test_friend_is_told_only_its_own_interface_without_a_default_route(network: Network) -> None:
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    hidden_ip, marker_ip = "192.0.2.77", "203.0.113.99"
    anna.configure(
        "tuntap add eth0 mode tun",
        "link set eth0 up",
        f"address add {hidden_ip}/24 dev eth0",
        f"address add {marker_ip}/24 dev wan",
    )
    anna.start()
    vera.start()
    make_friends(vera, anna)
    wait_until(lambda: vera.has_stored_text(marker_ip), "Vera has stored Anna's interface")
    assert not vera.has_stored_text(hidden_ip)


def test_report_from_outside_the_vpn_is_not_published(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.configure(f"route add {vera.public_ip} via {anna.router.lan_ip}")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    wait_for_address(anna, anna.router.public_ip)
    start_vpn(anna)
    assert list_invite_addresses(anna, "boris") == [f"10.8.0.2:{PORT}"]


def test_report_over_tcp_is_published_only_until_a_vpn_starts(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.configure(f"route add {vera.public_ip} via {anna.router.lan_ip}")
    anna.router.drop_udp()
    rule = f'iifname "wan" tcp dport {PORT} dnat ip to 192.168.1.2'
    anna.router.run("nft", f"add rule inet router port_mappings {rule}")
    anna.start(advertised_addresses=[anna.router.public_ip])
    vera.start()
    make_friends(anna, vera)
    anna.update_settings(advertised_addresses=[])
    wait_for_address(anna, anna.router.public_ip)
    start_vpn(anna)
    assert list_invite_addresses(anna, "boris") == [f"10.8.0.2:{PORT}"]


def test_vpn_address_on_the_physical_interface_hides_its_others(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock()
    anna.configure("address add 192.0.2.77/24 dev eth0", "address add 2001:db8:7::2/64 dev eth0")
    anna.start(port_mapping=True)
    wait_for_mapping(anna)
    assert len(list_invite_addresses(anna, "boris")) == 4
    # The addresses and routes of policy-based IPsec.
    anna.configure(
        "address add 10.8.0.2/32 dev eth0",
        f"route add default via {anna.router.lan_ip} src 10.8.0.2 table 220",
        "rule add priority 220 table 220",
    )
    assert list_invite_addresses(anna, "vera") == [f"10.8.0.2:{PORT}"]


def test_vpn_address_on_an_ipv6_only_interface_hides_its_others(network: Network) -> None:
    anna = network.add_home_host("anna", 6)
    anna.start()
    for family in ("-4", "-6"):
        anna.run("ip", family, "rule", "add", "priority", "220", "table", "220")
    for index, ip in enumerate(["10.8.0.2", "100.64.0.2", "192.0.2.9", "fd00:8::2"]):
        anna.configure(f"address add {ip} dev eth0" + (" nodad" if ":" in ip else ""))
        prefix, expected = ("::/0", f"[{ip}]") if ":" in ip else ("0.0.0.0/0", ip)
        anna.configure(f"route replace {prefix} dev eth0 src {ip} table 220")
        assert list_invite_addresses(anna, f"friend{index}") == [f"{expected}:{PORT}"], ip
        anna.configure(f"address flush dev eth0 to {ip}")


def test_private_host_address_without_a_vpn_keeps_public_ipv6(network: Network) -> None:
    anna, vera = network.add_home_host("anna", 6), network.add_public_host("vera", 6)
    vera.configure(
        "address add 10.128.0.2/32 dev wan", "route add default via 10.128.0.1 dev wan onlink"
    )
    anna.start()
    vera.start()
    assert len(list_invite_addresses(vera, "boris")) == 2
    make_friends(vera, anna)
    vera.configure(
        "address add 100.64.0.2/32 dev wan",
        "route add default dev wan src 100.64.0.2 table 220",
        "rule add priority 220 table 220",
    )
    assert list_invite_addresses(vera, "dina") == [f"100.64.0.2:{PORT}"]


def test_point_to_point_host_address_keeps_public_ipv6(network: Network) -> None:
    anna = network.add_public_host("anna")
    anna.configure(
        "tuntap add ppp0 mode tun",
        "link set ppp0 up",
        "address add 100.64.0.2 peer 100.64.0.1 dev ppp0",
        "address add 2001:db8:99::2/64 dev ppp0 nodad",
        "route replace default dev ppp0",
    )
    anna.start()
    assert f"[2001:db8:99::2]:{PORT}" in list_invite_addresses(anna, "boris")
    # An address without a peer may be that of IPsec.
    anna.configure(
        "address del 100.64.0.2 peer 100.64.0.1 dev ppp0",
        "address add 100.64.0.3/32 dev ppp0",
        "route replace default dev ppp0 src 100.64.0.3",
    )
    assert list_invite_addresses(anna, "vera") == [f"100.64.0.3:{PORT}"]


def test_unchanged_public_address_outlasts_a_new_private_one(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    wait_for_address(anna, anna.router.public_ip)
    new_ip = "192.168.1.3"
    # The interface keeps its route, and the router its public port.
    anna.run("sysctl", "-qw", "net.ipv4.conf.eth0.promote_secondaries=1")
    anna.configure(f"address add {new_ip}/24 dev eth0")
    rule = f'iifname "wan" udp dport {PORT} dnat ip to {new_ip}'
    anna.router.run("nft", f"add rule inet router port_mappings {rule}")
    anna.router.run("nft", "insert rule inet router forward ip saddr 192.168.1.2 drop")
    anna.router.run("conntrack", "--flush")
    anna.configure("address del 192.168.1.2/24 dev eth0")
    wait_for_address(anna, new_ip)
    wait_for_address(anna, anna.router.public_ip)
    assert f"{anna.router.public_ip}:{PORT}" in list_invite_addresses(anna, "boris")


def test_report_of_a_neighbor_is_not_published_behind_a_vpn(network: Network) -> None:
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    marker_ip = "192.0.2.78"
    start_vpn(anna)
    anna.start()
    vera.start()
    make_friends(vera, anna)
    # The marker reaches Anna in the same signal as Vera's report.
    vera.stop()
    vera.start(advertised_addresses=[marker_ip])
    wait_until(lambda: anna.has_stored_text(marker_ip), "Anna has stored Vera's addresses")
    assert list_invite_addresses(anna, "boris") == [f"10.8.0.2:{PORT}"]


def test_port_mapping_of_a_listen_address_is_not_published_behind_a_vpn(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock()
    anna.start(listen=f"192.168.1.2:{PORT}", port_mapping=True)
    wait_for_mapping(anna)
    assert f"{anna.router.public_ip}:{PORT}" in list_invite_addresses(anna, "boris")
    start_vpn(anna)
    assert list_invite_addresses(anna, "vera") == [f"192.168.1.2:{PORT}"]


def test_invite_expires_when_the_clock_goes_back_across_a_kill(network: Network) -> None:
    anna, stranger = network.add_public_host("anna"), network.add_public_host("stranger")
    clock_path, friends_path = network.directory / "clock", anna.directory / "friends.vesna"
    clock_path.write_text("+0")
    anna.environment = [
        *FAKETIME_PREFIX[1:],
        f"FAKETIME_TIMESTAMP_FILE={clock_path}",
        "FAKETIME_CACHE_DURATION=1",
    ]
    anna.start()
    anna.create_invite(stranger)
    expected_time = time.time() + 20 * 3600
    clock_path.with_suffix(".new").write_text("+23h")
    clock_path.with_suffix(".new").replace(clock_path)

    def is_time_stored() -> bool:
        match = re.search(rb'"invite_checked_at_unix_s":\s*(\d+)', friends_path.read_bytes())
        return match is not None and int(match[1]) > expected_time

    wait_until(is_time_stored, "the advanced clock is stored")
    anna.process.kill()
    anna.process.wait()
    (anna.directory / "api.json").unlink()
    clock_path.write_text("+1h")
    anna.start()
    assert anna.get_friend(stranger)["problem"] == "invite_expired"


def test_friend_is_told_the_interface_that_carries_its_link(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    wait_until(lambda: vera.has_stored_text("192.168.1.2"), "Vera has stored Anna's interface")


def test_dial_to_a_second_address_is_answered_from_that_address(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    vera.configure("address add 203.0.113.99/24 dev wan")
    rule = f"ip daddr {vera.public_ip} drop; ip daddr 203.0.113.99 meta l4proto tcp drop"
    chain = f"chain input {{ type filter hook input priority filter; {rule}; }}"
    vera.run("nft", f"table inet firewall {{ {chain}; }}")
    anna.start()
    vera.start()
    make_friends(vera, anna)
    fetch_file(vera, anna)


def test_proxy_redials_while_another_address_does_not_answer(network: Network) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    proxy = network.add_public_host("proxy")
    proxy.configure("tuntap add void0 mode tun", "link set void0 up", "route add default dev void0")
    proxy.spawn("microsocks", "-p", "1080", stderr=subprocess.DEVNULL)
    wait_until(lambda: ":1080" in proxy.run("ss", "-tln"), "the proxy listens")
    vera.start(advertised_addresses=["198.51.100.9"])
    code = vera.create_invite(anna)
    vera.stop()
    vera.start_counter(f"tcp dport {PORT} tcp flags syn")
    anna.start(proxy=f"{proxy.public_ip}:1080")
    anna.accept_invite(vera, code)
    # This takes 17 s. One dial for each timeout of the proxy would take 6 minutes.
    wait_until(lambda: vera.read_counter() >= 7, "the proxy has dialed Vera repeatedly")
    vera.start()
    wait_for_link(anna, vera)


def wait_for_mapping(host: Host) -> None:
    wait_until(lambda: host.get_status()["port_mapping"]["state"] != "pending", "UPnP has ended")
    assert host.get_status()["port_mapping"]["state"] == "mapped"


def test_port_mapping_is_not_published_once_a_vpn_has_the_default_route(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock()
    anna.start(port_mapping=True)
    wait_for_mapping(anna)
    [invite] = anna.query_json("friend", "invite", "boris")
    assert f"{anna.router.public_ip}:{PORT}" in invite["addresses"]
    anna.configure(
        "tuntap add vpn0 mode tun",
        "link set vpn0 up",
        "address add 10.8.0.2/24 dev vpn0",
        "route replace default dev vpn0",
    )
    [invite] = anna.query_json("friend", "invite", "vera")
    assert invite["addresses"] == [f"10.8.0.2:{PORT}"]


def test_port_mapping_without_tcp_is_reported(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock(refused_protocol="TCP")
    anna.start(port_mapping=True)
    wait_until(lambda: anna.get_status()["port_mapping"]["state"] == "mapped", "UDP is mapped")
    assert anna.get_status()["port_mapping"].get("tcp_failure")


def test_port_mapping_skips_the_unused_connections_of_a_router(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock(unused_count=2)
    anna.start(port_mapping=True)
    wait_for_mapping(anna)
    assert len(anna.router.list_port_mappings()) == 2


def test_port_mapping_ignores_the_http_proxy(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock()
    anna.environment = ["http_proxy=http://127.0.0.1:3128", "no_proxy=localhost"]
    anna.start(port_mapping=True)
    wait_for_mapping(anna)


def test_port_mapping_forwards_to_the_listen_address(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock()
    anna.configure("address add 192.168.1.21/24 dev eth0")
    anna.start(listen=f"192.168.1.21:{PORT}", port_mapping=True)
    wait_for_mapping(anna)
    assert ["to 192.168.1.21:" in rule for rule in anna.router.list_port_mappings()] == [True] * 2


def test_port_mapping_is_removed_from_a_slow_router(network: Network) -> None:
    anna = network.add_home_host("anna")
    anna.router.start_upnp_mock(removal_delay_s=5)
    anna.start(port_mapping=True)
    wait_for_mapping(anna)
    anna.stop()
    wait_until(lambda: anna.router.list_port_mappings() == [], "both mappings are removed")


def test_link_that_is_lost_after_an_own_move_gets_a_beacon(network: Network) -> None:
    anna, boris = network.add_public_host("anna"), network.add_home_host("boris")
    vera = network.add_public_host("vera")
    for host in (anna, boris, vera):
        host.start()
    for inviter, acceptor in ((vera, anna), (vera, boris), (anna, boris)):
        make_friends(inviter, acceptor)
    # An invite makes a node read its addresses. If Boris found his later, he would send a beacon.
    wait_for_address(boris, boris.router.public_ip)
    boris.run_vesna("friend", "invite", "dina")
    anna.configure(
        f"address del {anna.public_ip}/24 dev wan", "address add 203.0.113.99/24 dev wan"
    )
    # Boris still counts as online.
    anna.run_vesna("friend", "invite", "dina")
    wait_until(lambda: not boris.get_friend(anna)["online"], "the link is down")
    wait_for_link(anna, boris)


def run_case(index, case):
    start_time, name = time.monotonic(), case.__name__
    try:
        with Network(index) as network:
            case(network)
    except (AssertionError, OSError, subprocess.SubprocessError):
        print(f"FAILED {name}\n{traceback.format_exc()}", flush=True)
        return False
    print(f"ok     {name} ({time.monotonic() - start_time:.0f} s)", flush=True)
    return True


def main():
    filters = sys.argv[1:] or [""]
    paths = sorted(Path(__file__).parent.glob("*cases.py"))
    cases = [
        case
        for path in paths
        for name, case in vars(importlib.import_module(path.stem)).items()
        if name.startswith("test_") and any(text in name for text in filters)
    ]
    if not cases:
        sys.exit(f"no case matches {filters}")
    with ThreadPoolExecutor(len(cases)) as executor:
        sys.exit(0 if all(list(executor.map(run_case, range(len(cases)), cases))) else 1)


if __name__ == "__main__":
    main()
