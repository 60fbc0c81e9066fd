"""Friends find each other although the first beacon has reached nobody."""

import signal
import sys
import time
from pathlib import Path

from cases import count_beacons, make_friends, start_triangle, wait_for_address, wait_for_link
from network import Host, Network, run_command, wait_until

OUTAGE_RULES = (
    "table inet outage { chain forward { type filter hook forward priority raw; drop; }; }"
)
# The node takes a shorter pause for no suspension.
MIN_SUSPENSION_S = 32


def move_unnoticed(mover: Host) -> None:
    """Starts the stopped `mover` at a new address, and waits until it has sent its beacon."""
    mover.router.change_public_ip("203.0.113.99")
    mover.start()
    wait_until(lambda: count_beacons(mover) > 0, "the friend has sent its beacon")
    time.sleep(5)


def test_invite_that_is_accepted_while_the_inviter_is_off_connects(network: Network) -> None:
    anna, boris, vera = start_triangle(network)
    wait_for_address(anna, anna.router.public_ip)
    code = anna.create_invite(boris)
    anna.stop()
    boris.accept_invite(anna, code)
    wait_until(lambda: count_beacons(boris) > 0, "the acceptor has sent its beacon")
    time.sleep(5)
    anna.start()
    wait_for_link(anna, vera)
    wait_until(lambda: count_beacons(boris) > 1, "the acceptor has repeated its beacon")
    wait_for_link(anna, boris)


def test_moved_friend_is_found_after_an_outage_beside_a_local_friend(network: Network) -> None:
    anna, boris, vera = start_triangle(network)
    make_friends(anna, boris)
    dina = Host(network, "dina")
    anna.connect("local", dina, "local")
    anna.configure("address add 10.0.0.1/24 dev local")
    dina.configure("address add 10.0.0.2/24 dev local")
    dina.start(listen="10.0.0.2:20000")
    make_friends(dina, anna)
    # Anna reads her new address now. Later, that would cause a beacon.
    anna.run_vesna("friend", "invite", "elena")
    boris.stop()
    anna.router.run("nft", OUTAGE_RULES)
    move_unnoticed(boris)
    wait_until(lambda: not anna.get_friend(vera)["online"], "the internet is down")
    anna.router.run("nft", "delete", "table", "inet", "outage")
    wait_for_link(anna, boris)


def test_moved_friend_is_found_after_a_suspension(network: Network) -> None:
    anna, boris = network.add_home_host("anna"), network.add_home_host("boris")
    others = [network.add_public_host(f"vera{index}") for index in range(5)]
    library_path, counter_path = network.directory / "suspension.so", network.directory / "counter"
    run_command(
        "cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).parent / "suspension.c"
    )
    counter_path.write_bytes(bytes(8))
    anna.environment = [f"LD_PRELOAD={library_path}", f"SUSPENDED_PATH={counter_path}"]
    for host in (anna, boris, *others):
        host.start()
    make_friends(others[0], boris)
    for other in others:
        make_friends(other, anna)
        # The links then time out one after another.
        time.sleep(1.7)
    make_friends(anna, boris)
    time.sleep(25)
    anna.router.run("nft", OUTAGE_RULES)
    anna.process.send_signal(signal.SIGSTOP)
    suspension_time = time.monotonic()
    boris.stop()
    move_unnoticed(boris)
    time.sleep(max(0, suspension_time + MIN_SUSPENSION_S - time.monotonic()))
    anna.router.run("nft", "delete", "table", "inet", "outage")
    with counter_path.open("r+b") as counter:
        counter.write(int(time.monotonic() - suspension_time - 1).to_bytes(8, sys.byteorder))
    anna.process.send_signal(signal.SIGCONT)
    wait_for_link(anna, boris)


def test_metered_inviter_connects_and_finds_its_moved_friend(network: Network) -> None:
    anna, boris, _ = start_triangle(network)
    anna.update_settings(relay=False)
    make_friends(anna, boris)
    boris.stop()
    boris.router.change_public_ip("203.0.113.99")
    boris.start()
    wait_until(lambda: count_beacons(boris) > 0, "the friend has sent its beacon")
    wait_for_link(anna, boris)


def test_friend_behind_a_router_dials_again_after_its_proxy_is_removed(network: Network) -> None:
    anna, boris, _ = start_triangle(network)
    make_friends(anna, boris)
    anna.run_vesna("proxy", "set", "127.0.0.1:1080", "--friend", "boris")
    wait_until(lambda: boris.get_friend(anna)["problem"] == "friend_has_proxy", "Boris is told")
    boris.router.run("conntrack", "--delete", "--orig-dst", anna.router.public_ip)
    # The beacons for their first addresses leave within this time.
    time.sleep(70)
    anna.run_vesna("proxy", "remove", "--friend", "boris")
    wait_for_link(anna, boris)
