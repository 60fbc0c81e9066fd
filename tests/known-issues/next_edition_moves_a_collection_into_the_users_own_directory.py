"""A collection in `News (2)` moves into the user's own directory `News` at its next edition, once
it lacks an episode that `News` has.
"""

import os
import shutil
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, list_files, log, write_file


def publish_edition(*numbers):
    for number in numbers:
        write_file(f"{publisher.share}/News/{number:02}.mp3", 50_000)
    assert publisher.add_share()["is_done"]
    return publisher.call(
        "POST", "collections/create", {"path": f"{publisher.share}/News", "sign": True}
    )["stable_link"]


def run_command(*arguments):
    result = listener.run_cli(*arguments)
    names = [os.path.relpath(path, listener.output) for path in list_files(listener.output)]
    log(
        *arguments[:1],
        "exits with",
        result.returncode,
        result.stderr.strip()[-160:] * bool(result.returncode),
        names,
    )
    return result.returncode


publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
link = publish_edition(1, 2, 3)
write_file(f"{listener.output}/News/02.mp3", 40_000)
shutil.copy(f"{publisher.share}/News/01.mp3", f"{listener.output}/News")
time.sleep(1)
assert run_command("get", link) == 0 and os.path.exists(f"{listener.output}/News (2)/03.mp3")
if not IS_CONTROL:
    os.remove(f"{listener.output}/News (2)/01.mp3")  # It is a duplicate of the user's own file.
publish_edition(4)
exit_status = run_command("get", link)
own_names = sorted(os.listdir(f"{listener.output}/News"))
run_command(
    "download",
    "delete",
    next(download["id"] for download in listener.get_downloads() if download["collection"]),
)
sys.exit(3 if exit_status or own_names != ["01.mp3", "02.mp3"] else 0)
