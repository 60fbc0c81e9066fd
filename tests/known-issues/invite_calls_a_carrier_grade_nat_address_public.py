"""If the router maps a port on an address in 100.64.0.0/10 (RFC 6598), the invite counts it as
public and omits its warning.

CONTROL=1 uses an address in 10.0.0.0/8.
"""

import socket
import struct
import sys
import threading

from lib.nodes import IS_CONTROL, Node, log, wait_until
from lib.router import Router

router = Router()


def serve_nat_pmp(server, external_ip):
    """Grants every mapping (RFC 6886), and refuses PCP as an unsupported version."""
    while True:
        request, client = server.recvfrom(2000)
        header = struct.pack("!BBHI", 0, 128 + request[1], 1 if request[0] else 0, 100)
        server.sendto(
            header
            + (
                b""
                if request[0]
                else request[4:12]
                if request[1]
                else socket.inet_aton(external_ip)
            ),
            client,
        )


def start_mapped_node(external_ip):
    server = router.open_socket(socket.SOCK_DGRAM)
    server.bind(("192.168.1.1", 5351))
    threading.Thread(target=serve_nat_pmp, args=(server, external_ip), daemon=True).start()
    node = Node("node", listen="0.0.0.0:20000", advertised_addresses=[], port_mapping=True).start()
    assert wait_until(
        lambda: node.call("GET", "status")["port_mapping"]["state"] != "pending", 30
    ), "port_mapping is pending after 30 s"
    return node


node = start_mapped_node("10.3.3.3" if IS_CONTROL else "100.64.3.4")
invite = node.call("POST", "friends/invite", {"name": "friend"})
log(f"addresses {invite['addresses']}, has_public_address {invite['has_public_address']}")
sys.exit(3 if invite["has_public_address"] else 0)
