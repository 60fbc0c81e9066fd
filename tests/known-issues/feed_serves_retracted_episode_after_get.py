"""`get LINK` has moved an episode into `Title (retracted)`. The podcast feed still lists and serves
it, and lacks the new one.
"""

import os
import re
import sys

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    list_files,
    log,
    publish_edition,
    read_stdout,
    run_shell,
    wait_until,
)


def read_feed():
    return dict(re.findall('<item><title>(.*?)<.*?url="(.*?)"', run_shell(f"curl -sf {feed_url}")))


publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
link = publish_edition(publisher, 1, 2, 3)
for arguments in (
    ("publisher", "add", "News", link),
    ("follow", "add", link),
    ("get", link),
    ("device", "listen", "127.0.0.1"),
):
    read_stdout(listener, *arguments)
feed_url = read_stdout(listener, "device", "add", "app", "--feed", link, "--plain-http")
episode_url = read_feed()["02"]
read_stdout(publisher, "share", "remove", f"{publisher.share}/News/02.mp3")
publish_edition(publisher, 4)
read_stdout(listener, "get", link)
assert [download["name"] for download in listener.get_downloads() if download["is_retracted"]] == [
    "02.mp3"
]
if IS_CONTROL:
    read_stdout(listener, "follow", "refresh")
wait_until(lambda: "02" not in read_feed(), 60, 1)
status = run_shell(f"curl -s -o /dev/null -w '%{{http_code}}' {episode_url}")
log("files:", [os.path.relpath(path, listener.output) for path in list_files(listener.output)])
log("feed:", sorted(read_feed()), "; status of the retracted episode:", status)
sys.exit(3 if status == "200" else 0)
