"""After the user has retagged an episode, each restart moves its intact copy `01 (2).mp3` into
`News (retracted)`, and the next `get` fetches it again.
"""

import os
import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, list_files, log, write_file

publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
for number in (1, 2):
    write_file(f"{publisher.share}/News/{number:02}.mp3", 50_000)
publisher.add_share()
link = publisher.call(
    "POST", "collections/create", {"path": f"{publisher.share}/News", "sign": True}
)["stable_link"]
assert listener.run_cli("get", link).returncode == 0
with open(f"{listener.output}/News/01.mp3", "ab") as file:
    file.write(b"TAG" + bytes(125))
for _ in range(3):
    listener.run_cli("get", link)
    if not IS_CONTROL:
        listener.kill(signal.SIGTERM)
        listener.start()
    time.sleep(2)
    names = [os.path.relpath(path, listener.output) for path in list_files(listener.output)]
    log(
        names,
        "retracted:",
        [download["name"] for download in listener.get_downloads() if download["is_retracted"]],
    )
sys.exit(3 if any("(retracted)" in name for name in names) else 0)
