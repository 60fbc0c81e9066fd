"""`share remove` of a whole share leaves an identical file of another share offered.

CONTROL=1 withdraws the file itself.
"""

import shutil
import sys

from lib.nodes import IS_CONTROL, Node, log, read_output, write_file

holder = Node("holder").start()
path = write_file(f"{holder.share}/first/interview.mp3", 1000)
shutil.copytree(f"{holder.share}/first", f"{holder.share}/second")
for name in ("first", "second"):
    assert holder.add_share(f"{holder.share}/{name}", accepts_flagged=True)["is_done"]
log(read_output(holder, "share", "remove", path if IS_CONTROL else f"{holder.share}/first"))
paths = [file["path"] for file in holder.get_library()]
log("offered:", paths)
sys.exit(3 if paths else 0)
