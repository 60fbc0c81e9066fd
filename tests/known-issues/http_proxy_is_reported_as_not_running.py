"""An HTTP proxy answers the SOCKS5 greeting with status 400, and the node says that the proxy does
not answer and should be started.

CONTROL=1 sets no proxy.
"""

import socketserver
import sys
import threading

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until


class HttpProxy(socketserver.BaseRequestHandler):
    request_count = 0

    def handle(self):
        self.request.recv(100)
        self.request.sendall(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n")
        HttpProxy.request_count += 1


threading.Thread(
    target=socketserver.TCPServer(("127.0.0.1", 3128), HttpProxy).serve_forever, daemon=True
).start()
friend, node = Node("friend").start(), Node("node").start()
connect_nodes((friend, node))
if not IS_CONTROL:
    if node.run_cli("proxy", "set", "127.0.0.1:3128", "--friend", "friend").returncode != 0:
        sys.exit(0)
    assert wait_until(lambda: HttpProxy.request_count, 30), "the proxy has no request after 30 s"
is_misreported = wait_until(
    lambda: "proxy does not answer; start it" in node.run_cli("friend", "list").stdout, 20, 1
)
log(
    f"the proxy has answered {HttpProxy.request_count} requests:",
    node.run_cli("friend", "list").stdout.strip(),
)
sys.exit(3 if is_misreported else 0)
