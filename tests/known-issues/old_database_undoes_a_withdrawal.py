"""A node without a custodian withdraws a file. When an older `state.vesna` is put back, the file is
offered again without a notice.

CONTROL=1 copies the database after the withdrawal.
"""

import shutil
import signal
import sys

from lib.nodes import IS_CONTROL, ROOT, Node, connect_line, log, run_checked, wait_until, write_file

publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)


def copy_database():
    publisher.kill(signal.SIGTERM)
    shutil.copy(f"{publisher.data}/state.vesna", ROOT)
    publisher.start()


for name in ("public", "private"):
    write_file(f"{publisher.share}/talk {name}.mp3", 1000)
assert publisher.add_share(accepts_flagged=True)["is_done"]
if not IS_CONTROL:
    copy_database()
run_checked(publisher, "share", "remove", f"{publisher.share}/talk private.mp3")
if IS_CONTROL:
    copy_database()
publisher.kill(signal.SIGTERM)
shutil.copy(f"{ROOT}/state.vesna", publisher.data)
publisher.start()
results = wait_until(lambda: listener.search("talk")[0], 60)
assert results, "the searches find nothing"
# The first search that finds anything may precede the end of the publisher's scan.
wait_until(lambda: len(listener.search("talk")[0]) == 2, 20)
names = [result["name"] for result in listener.search("talk")[0].values()]
log(names)
sys.exit(3 if "talk private.mp3" in names else 0)
