"""A download is moved to the desktop's trash, and its row, now `missing`, is deleted in Vesna.
`wipe --downloads` then exits with 0, and the recording is still in the trash.

CONTROL=1 leaves out the Delete.
"""

import os
import sys

from lib.nodes import IS_CONTROL, ROOT, Node, connect_line, list_files, log, write_file

holder, listener = Node("holder").start(), Node("listener")
listener.environment.pop("XDG_DATA_HOME", None)
connect_line(holder, listener.start())
write_file(f"{holder.share}/interview.mp3", 50_000)
holder.add_share()
assert listener.run_cli("get", holder.get_library()[0]["hash"]).returncode == 0
os.makedirs(trash_directory := f"{ROOT}/home/.local/share/Trash/files")
os.rename(f"{listener.output}/interview.mp3", f"{trash_directory}/interview.mp3")
if not IS_CONTROL:
    result = listener.run_cli("download", "delete", listener.get_downloads()[0]["id"])
    log("delete:", result.returncode, result.stderr.strip()[-70:])
result = listener.run_cli("wipe", "--yes", "--downloads")
log("wipe:", result.returncode, result.stderr.strip(), list_files(trash_directory))
sys.exit(3 if result.returncode == 0 and list_files(trash_directory) else 0)
