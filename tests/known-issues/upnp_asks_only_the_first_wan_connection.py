"""A DSL router lists an unused WANIPConnection before its connected WANPPPConnection. The node asks
only the first one, and maps no port.

CONTROL=1 reverses their order.
"""

import http.server
import socket
import sys
import threading

from lib.nodes import IS_CONTROL, Node, log, wait_until
from lib.router import Router

router = Router()

ARGUMENT_NAMES = {
    "AddPortMapping": "RemoteHost ExternalPort Protocol InternalPort InternalClient Enabled PortMappingDescription LeaseDuration",
    "DeletePortMapping": "RemoteHost ExternalPort Protocol",
}


def format_actions():
    def format_arguments(names):
        return "".join(
            f"<argument><name>New{name}</name><direction>in</direction></argument>"
            for name in names.split()
        )

    return (
        "<scpd><actionList>"
        + "".join(
            f"<action><name>{action}</name><argumentList>{format_arguments(names)}</argumentList></action>"
            for action, names in ARGUMENT_NAMES.items()
        )
        + "</actionList></scpd>"
    )


def format_description(services):
    """`services` has the type and the state, "up" or "down", of each connection."""
    connections = "".join(
        f"<device><deviceType>urn:schemas-upnp-org:device:WANConnectionDevice:1</deviceType><serviceList><service><serviceType>urn:schemas-upnp-org:service:{service_type}:1</serviceType>"
        f"<SCPDURL>/actions</SCPDURL><controlURL>/{state}</controlURL></service></serviceList></device>"
        for service_type, state in services
    )
    return (
        "<root><device><deviceType>urn:schemas-upnp-org:device:InternetGatewayDevice:1</deviceType><deviceList><device><deviceType>urn:schemas-upnp-org:device:WANDevice:1</deviceType>"
        f"<deviceList>{connections}</deviceList></device></deviceList></device></root>"
    )


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def send_xml(self, status, text):
        self.send_response(status)
        self.send_header("Content-Type", "text/xml")
        self.send_header("Content-Length", len(text))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        self.send_xml(
            200,
            format_actions()
            if self.path == "/actions"
            else format_description(GATEWAYS[int(self.path[1:])]),
        )

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        (service, action), is_up = (
            self.headers["SOAPAction"].strip('"').split("#"),
            self.path == "/up",
        )
        values = {
            "GetExternalIPAddress": f"<NewExternalIPAddress>{'192.0.2.7' if is_up else ''}</NewExternalIPAddress>",
            "GetStatusInfo": f"<NewConnectionStatus>{'Connected' if is_up else 'Disconnected'}</NewConnectionStatus>",
        }
        is_success = is_up or action in values
        body = (
            f'<u:{action}Response xmlns:u="{service}">{values.get(action, "")}</u:{action}Response>'
            if is_success
            else (
                "<s:Fault><detail><UPnPError><errorCode>501</errorCode><errorDescription>Action Failed</errorDescription></UPnPError></detail></s:Fault>"
            )
        )
        self.send_xml(
            200 if is_success else 500,
            f'<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>{body}</s:Body></s:Envelope>',
        )


def answer_searches(server):
    while True:
        request, client = server.recvfrom(2000)
        for index in range(len(GATEWAYS) if b"Device:2" not in request else 0):
            server.sendto(
                f"HTTP/1.1 200 OK\r\nST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\nUSN: uuid:{index}\r\nLOCATION: http://192.168.1.1:5000/{index}\r\n\r\n".encode(),
                client,
            )


services = [("WANIPConnection", "down"), ("WANPPPConnection", "up")]
GATEWAYS = [services[::-1] if IS_CONTROL else services]
http_server = http.server.ThreadingHTTPServer(
    ("192.168.1.1", 5000), GatewayHandler, bind_and_activate=False
)
http_server.socket = router.open_socket(socket.SOCK_STREAM)
http_server.socket.bind(http_server.server_address)
http_server.socket.listen()
threading.Thread(target=http_server.serve_forever, daemon=True).start()
ssdp_server = router.open_socket(socket.SOCK_DGRAM)
ssdp_server.bind(("0.0.0.0", 1900))
ssdp_server.setsockopt(
    socket.IPPROTO_IP,
    socket.IP_ADD_MEMBERSHIP,
    socket.inet_aton("239.255.255.250") + socket.inet_aton("192.168.1.1"),
)
threading.Thread(target=answer_searches, args=(ssdp_server,), daemon=True).start()
node = Node("node", listen="0.0.0.0:20000", advertised_addresses=[], port_mapping=True).start()
assert wait_until(lambda: node.call("GET", "status")["port_mapping"]["state"] != "pending", 40), (
    "port_mapping is pending after 40 s"
)
mapping = node.call("GET", "status")["port_mapping"]
log(mapping)
sys.exit(0 if mapping.get("address") == "192.0.2.7:20000" else 3)
