"""Episodes that are named DD.MM.YYYY and signed in one edition are ordered by the day of the month,
in the feed and for Download ahead.

CONTROL=1 names them YYYY-MM-DD.
"""

import http.client
import sys
import urllib.parse
import xml.etree.ElementTree

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, write_file


def create_programme(publisher, names):
    for name in names:
        write_file(f"{publisher.share}/evening/{name}", 30_000)
    publisher.add_share()
    return publisher.call(
        "POST",
        "collections/create",
        {"path": f"{publisher.share}/evening", "title": "Evening", "sign": True},
    )["stable_link"]


def require_success(result):
    assert result.returncode == 0, f"exit status {result.returncode}: {result.stderr}"


def add_feed(listener, link):
    for arguments in (
        ("follow", "add", link),
        ("get", link, "--wait"),
        ("device", "listen", "127.0.0.1"),
    ):
        require_success(listener.run_cli(*arguments))
    return urllib.parse.urlsplit(
        listener.call("POST", "devices/add", {"name": "app", "feed": link, "is_plain_http": True})[
            "url"
        ]
    )


def read_feed(url):
    """Returns the HTTP status and the titles of the items, in the feed's order."""
    connection = http.client.HTTPConnection(url.netloc, timeout=30)
    connection.request("GET", url.path)
    response = connection.getresponse()
    return response.status, [
        item.findtext("title") for item in xml.etree.ElementTree.parse(response).iter("item")
    ] if response.status == 200 else []


publisher, listener = Node("publisher").start(), Node("listener").start()
connect_nodes((publisher, listener))
dates = [(2026, 12, 30), (2026, 12, 31), (2027, 1, 1), (2027, 1, 2)]
names = [
    f"{year}-{month:02}-{day:02}.mp3" if IS_CONTROL else f"{day:02}.{month:02}.{year}.mp3"
    for year, month, day in dates
]
link = create_programme(publisher, names)
feed_titles = read_feed(add_feed(listener, link))[1]
# `follow add --keep COUNT` takes the first COUNT files of this listing, at a random time.
listed_paths = [
    file["path"] for file in listener.call("POST", "follows/show", {"link": link})["files"]
]
log("expected, newest first:", names[::-1])
log("listing:", listed_paths)
log("feed:", feed_titles)
sys.exit(
    3
    if listed_paths != names[::-1]
    or feed_titles != [name.removesuffix(".mp3") for name in names[::-1]]
    else 0
)
