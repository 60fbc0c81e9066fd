"""What a node receives once its monthly quota is used up."""

import time

from cases import make_friends, wait_for_link
from network import PORT, Network, wait_until


def test_used_up_quota_closes_the_tcp_port_and_slows_the_dials(network: Network) -> None:
    anna, vera = network.add_public_host("anna"), network.add_public_host("vera")
    anna.start()
    vera.start()
    make_friends(anna, vera)
    anna.update_settings(monthly_quota_gb=0.000001)
    wait_until(lambda: not vera.get_friend(anna)["online"], "the link is down")
    wait_until(lambda: str(PORT) not in anna.run("ss", "-Hltn"), "the TCP port is closed")
    time.sleep(10)
    anna.start_counter(f"udp dport {PORT}")
    time.sleep(15)
    assert anna.read_counter() == 0
    anna.update_settings(monthly_quota_gb=0)
    wait_for_link(anna, vera)
    assert str(PORT) in anna.run("ss", "-Hltn")
