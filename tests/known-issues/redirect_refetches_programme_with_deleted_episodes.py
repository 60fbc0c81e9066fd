"""After `publisher redirect`, `get` of the unchanged stable link saves the programme a second time,
with the episodes that the listener has deleted. An episode that the new edition retracts stays in
the first directory under its signed name.
"""

import os
import sys

from lib.nodes import IS_CONTROL, Node, connect_line, list_files, log, publish_edition, read_stdout

publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
link = publish_edition(publisher, 1, 2, 3)
read_stdout(listener, "publisher", "add", "News", link)
read_stdout(listener, "get", link)
read_stdout(
    listener,
    "download",
    "delete",
    next(download["id"] for download in listener.get_downloads() if download["name"] == "01.mp3"),
)
if not IS_CONTROL:
    key = publisher.call("POST", "publishers/export", {"new": "correct horse battery staple"})[
        "key"
    ]
    publisher.call("POST", "publishers/confirm-export", {"key": key})
    read_stdout(publisher, "publisher", "redirect")
read_stdout(publisher, "share", "remove", f"{publisher.share}/News/02.mp3")
assert publish_edition(publisher, 4) == link
read_stdout(listener, "get", link)
paths = [os.path.relpath(path, listener.output) for path in list_files(listener.output)]
log("files:", paths)
assert any(path.endswith("04.mp3") for path in paths)
sys.exit(3 if any(path.endswith("01.mp3") for path in paths) else 0)
