"""A paired phone finds no recording that only its own node shares.

CONTROL=1 has a friend share it too.
"""

import http.client
import json
import shutil
import ssl
import sys
import urllib.parse

from lib.nodes import IS_CONTROL, Node, connect_line, log, run_checked, wait_until, write_file

node, friend = Node("node").start(), Node("friend").start()
connect_line(node, Node("relay").start(), friend)
path = write_file(f"{node.share}/interview.mp3", 1000)
if IS_CONTROL:
    shutil.copy(path, friend.share)
write_file(f"{friend.share}/bulletin.mp3", 1000)
for holder in (node, friend):
    assert holder.add_share(accepts_flagged=True)["is_done"]
run_checked(node, "device", "listen", "127.0.0.1")
url = urllib.parse.urlsplit(node.call("POST", "devices/add", {"name": "phone"})["url"])


def post_from_phone(path, body, headers):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    connection = http.client.HTTPSConnection(url.netloc, timeout=60, context=context)
    connection.request(
        "POST", path, json.dumps(body), {"Content-Type": "application/json"} | headers
    )
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return [json.loads(line) for line in response]


def search_from_phone(query):
    return post_from_phone("/api/search", {"query": query}, {"Authorization": f"Bearer {token}"})


token = post_from_phone("/login", {"code": url.fragment.partition("=")[2]}, {})[0]["token"]
assert wait_until(lambda: search_from_phone("bulletin"), 60), (
    "the phone does not find the friend's file"
)
result_count = len(search_from_phone("interview"))
log(result_count, "results")
sys.exit(0 if result_count else 3)
