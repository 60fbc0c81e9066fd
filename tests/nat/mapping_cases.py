"""Port mapping by each protocol, against miniupnpd."""

import re

from cases import fetch_file, make_friends, wait_for_mapping, wait_for_transport
from network import PORT, Host, Network, wait_until

# miniupnpd refuses the ranges for documentation. These never leave the test's namespaces.
ROUTER_IPS = ["11.0.0.1", "11.0.0.2"]

GATEWAY_CONFIG = """
ext_ifname=wan
listening_ip=lan
enable_upnp={has_upnp}
enable_natpmp={has_pcp}
min_lifetime=10
max_lifetime=20
secure_mode=yes
uuid=00000000-0000-0000-0000-000000000001
upnp_table_name=router
upnp_nat_table_name=router
upnp_forward_chain=mapped_forward
upnp_nat_chain=port_mappings
upnp_nat_postrouting_chain=mapped_source
allow 1024-65535 192.168.0.0/16 1024-65535
"""

# The first byte of a request is its version.
DROP_RULES = """
table inet versions {{
    chain input {{
        type filter hook input priority raw
        udp dport 5351 @th,64,8 {version} drop
    }}
}}
"""


def start_gateway(network: Network, protocol: str) -> tuple[Host, Host]:
    """Returns Anna and Boris, whose router speaks only `protocol`, or PCP and NAT-PMP for "both"."""
    anna, boris = network.add_home_host("anna"), network.add_home_host("boris")
    for host, ip in zip((anna, boris), ROUTER_IPS, strict=True):
        host.router.change_public_ip(ip)
    router, config_path = boris.router, network.directory / "miniupnpd.conf"
    has_upnp, has_pcp = ("yes", "no") if protocol == "upnp" else ("no", "yes")
    config_path.write_text(GATEWAY_CONFIG.format(has_upnp=has_upnp, has_pcp=has_pcp))
    router.run("nft", "add chain inet router mapped_forward; add chain inet router mapped_source")
    if version := {"pcp": "0", "natpmp": "2"}.get(protocol):
        router.run("nft", "-f", "-", stdin_text=DROP_RULES.format(version=version))
    with (network.directory / "miniupnpd.log").open("w") as log:
        options = ["-d", "-f", config_path, "-P", network.directory / "miniupnpd.pid"]
        router.spawn("miniupnpd", *options, stderr=log)
    port = ":1900" if protocol == "upnp" else ":5351"
    wait_until(lambda: port in router.run("ss", "-uln"), "miniupnpd listens")
    return anna, boris


def test_pcp_opens_and_closes_the_port(network: Network, protocol: str = "pcp") -> None:
    anna, boris = start_gateway(network, protocol)
    anna.start()
    boris.start(port_mapping=True)
    wait_until(lambda: boris.get_status()["port_mapping"]["state"] != "pending", "it has ended")
    expected = {"state": "mapped", "address": f"{boris.router.public_ip}:{PORT}"}
    assert boris.get_status()["port_mapping"] == expected
    make_friends(boris, anna)
    wait_for_transport(anna, boris, "udp")
    anna.router.drop_udp()
    wait_for_transport(anna, boris, "tcp")
    fetch_file(anna, boris)
    boris.stop()
    wait_until(lambda: boris.router.list_port_mappings() == [], "the mappings are removed")


def test_natpmp_opens_and_closes_the_port(network: Network) -> None:
    test_pcp_opens_and_closes_the_port(network, "natpmp")


def test_upnp_opens_and_closes_the_port(network: Network) -> None:
    test_pcp_opens_and_closes_the_port(network, "upnp")


def test_port_is_mapped_again_after_a_crash(network: Network) -> None:
    _, boris = start_gateway(network, "both")
    boris.start(port_mapping=True)
    wait_for_mapping(boris)
    expected = boris.get_status()["port_mapping"]
    boris.process.kill()
    boris.process.wait()
    (boris.directory / "api.json").unlink()
    boris.start(port_mapping=True)
    wait_for_mapping(boris)
    assert boris.get_status()["port_mapping"] == expected
    assert len(boris.router.list_port_mappings()) == 2


def test_short_pcp_lease_is_renewed(network: Network) -> None:
    _, boris = start_gateway(network, "pcp")
    boris.start(port_mapping=True)
    log_path = network.directory / "miniupnpd.log"

    def list_nonces() -> list[str]:
        return re.findall("PCP MAP: added .* 'PCP MAP (.*)'", log_path.read_text())

    wait_until(lambda: len(list_nonces()) >= 4, "both mappings are renewed")
    assert len(set(list_nonces())) == 2
    assert len(boris.router.list_port_mappings()) == 2
