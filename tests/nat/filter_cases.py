"""Nodes behind the filters of docs/blocked.md."""

import sys

from cases import fetch_file, make_friends, wait_for_transport
from network import PORT, Network, wait_until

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

# Saves the first TLS record that arrives at a port.
RECORD_SCRIPT = """
import os, socket, sys
stream = socket.create_server(("", int(sys.argv[1]))).accept()[0].makefile("rb")
with open(sys.argv[2] + ".new", "wb") as file:
    file.write(stream.read(int.from_bytes(stream.read(5)[3:], "big")))
os.rename(sys.argv[2] + ".new", sys.argv[2])
"""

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
