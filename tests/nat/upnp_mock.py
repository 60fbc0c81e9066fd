"""The UPnP gateway of a test router: upnp_mock.py LAN_IP PUBLIC_IP REMOVAL_DELAY_S REFUSED_PROTOCOL
UNUSED_COUNT. It lists that many connections without an address before its own.

It runs in the router's namespace, and turns port mappings into nftables rules.
"""

import contextlib
import re
import socket
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

LAN_IP, PUBLIC_IP, REMOVAL_DELAY_S, REFUSED_PROTOCOL, UNUSED_COUNT = sys.argv[1:]
HTTP_PORT = 5000
SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"

ARGUMENT_NAMES = {
    "AddPortMapping": "RemoteHost ExternalPort Protocol InternalPort InternalClient Enabled "
    "PortMappingDescription LeaseDuration",
    "DeletePortMapping": "RemoteHost ExternalPort Protocol",
}

# The nftables rule of each protocol's mapping.
RULES: dict[str, str] = {}


def format_action(action, names):
    arguments = "".join(
        f"<argument><name>New{name}</name><direction>in</direction></argument>"
        for name in names.split()
    )
    return f"<action><name>{action}</name><argumentList>{arguments}</argumentList></action>"


DOCUMENTS = {
    "/root.xml": "<root><device><serviceList>"
    + "".join(
        f"<service><serviceType>{SERVICE}</serviceType><SCPDURL>/schema.xml</SCPDURL>"
        f"<controlURL>{path}</controlURL></service>"
        for path in ["/unused"] * int(UNUSED_COUNT) + ["/control"]
    )
    + "</serviceList></device></root>",
    "/schema.xml": "<scpd><actionList>"
    + "".join(format_action(*item) for item in ARGUMENT_NAMES.items())
    + "</actionList></scpd>",
}


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_xml(DOCUMENTS[self.path])

    def do_POST(self):
        action = self.headers["SOAPAction"].strip('"').split("#")[1]
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        arguments = dict(re.findall(r"<New(\w+)>([^<]*)<", body))
        if arguments.get("Protocol") == REFUSED_PROTOCOL or self.path == "/unused":
            self.send_error(500)
            return
        if action in ARGUMENT_NAMES:
            protocol = arguments["Protocol"].lower()
            RULES.pop(protocol, None)
            if action == "AddPortMapping":
                RULES[protocol] = (
                    'add rule inet router port_mappings iifname "wan" {} dport {ExternalPort} '
                    "dnat ip to {InternalClient}:{InternalPort}"
                ).format(protocol, **arguments)
            script = "\n".join(["flush chain inet router port_mappings", *RULES.values()])
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        if action == "DeletePortMapping":
            time.sleep(float(REMOVAL_DELAY_S))
        self.send_xml(
            '<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>'
            f'<u:{action}Response xmlns:u="{SERVICE}"><NewExternalIPAddress>{PUBLIC_IP}</NewExternalIPAddress>'
            f"</u:{action}Response></s:Body></s:Envelope>"
        )

    def send_xml(self, text):
        self.send_response(200)
        self.send_header("Content-Length", len(text))
        # A node that stops does not wait for a slow answer.
        with contextlib.suppress(ConnectionError):
            self.end_headers()
            self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


threading.Thread(target=HTTPServer((LAN_IP, HTTP_PORT), Handler).serve_forever, daemon=True).start()
discovery = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
membership = socket.inet_aton("239.255.255.250") + socket.inet_aton(LAN_IP)
discovery.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
discovery.bind(("", 1900))
while True:
    _, source = discovery.recvfrom(1500)
    discovery.sendto(
        f"HTTP/1.1 200 OK\r\nLOCATION: http://{LAN_IP}:{HTTP_PORT}/root.xml\r\n\r\n".encode(),
        source,
    )
