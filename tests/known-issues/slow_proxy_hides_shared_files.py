"""A holder reaches its entry through a SOCKS5 proxy with a round trip of 2.1 s. The link is up and
the entry is active, but no search finds the holder's file: each is `complete` and empty, and
neither node reports a problem.

CONTROL=1 has a round trip of 1.4 s.
"""

import queue
import socket
import socketserver
import sys
import threading
import time

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until, write_file

ROUND_TRIP_S = 1.4 if IS_CONTROL else 2.1


def forward_with_delay(source, destination):
    segments = queue.Queue()

    def send_segments():
        try:
            while (segment := segments.get())[1]:
                time.sleep(max(0, segment[0] - time.time()))
                destination.sendall(segment[1])
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    sender = threading.Thread(target=send_segments, daemon=True)
    sender.start()
    try:
        while data := source.recv(65536):
            segments.put((time.time() + ROUND_TRIP_S / 2, data))
    except OSError:
        pass
    segments.put((0, b""))
    sender.join()


class DelayingProxy(socketserver.BaseRequestHandler):
    def handle(self):
        client = self.request
        client.recv(3)
        client.sendall(b"\5\0")
        request = client.recv(10)
        if len(request) < 10:
            return
        with socket.create_connection(
            (socket.inet_ntoa(request[4:8]), int.from_bytes(request[8:10], "big"))
        ) as target:
            for end in (client, target):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client.sendall(b"\5\0\0\1" + bytes(6))
            threading.Thread(target=forward_with_delay, args=(target, client), daemon=True).start()
            forward_with_delay(client, target)


socketserver.ThreadingTCPServer.daemon_threads = True
threading.Thread(
    target=socketserver.ThreadingTCPServer(("127.0.0.1", 1080), DelayingProxy).serve_forever,
    daemon=True,
).start()
searcher, entry, holder = (
    Node("searcher").start(),
    Node("entry").start(),
    Node("holder", proxy="127.0.0.1:1080", advertised_addresses=[]).start(),
)
connect_nodes((searcher, entry), (entry, holder))
write_file(f"{holder.share}/interview.mp3", 100_000)
holder.add_share()
assert wait_until(lambda: holder.call("GET", "status")["active_entry"] == "entry", 30), (
    "the holder has no active entry after 30 s"
)
time.sleep(20)
searches = [searcher.search("interview") for _ in range(4)]
log("the holder's `friend list`:", holder.run_cli("friend", "list").stdout.strip())
assert holder.call("GET", "status")["counters"]["link_down_count"] == 0, (
    "the holder's link went down"
)
log(
    f"round trip {ROUND_TRIP_S} s; result counts and states:",
    [(len(results), last_line["state"]) for results, last_line in searches],
)
sys.exit(0 if any(results for results, _ in searches) else 3)
