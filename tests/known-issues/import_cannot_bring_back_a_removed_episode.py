"""An offline listener removes a corrupt episode with the file manager, and imports the stick again
to get it back. The import leaves it out, and no option overrides that.

CONTROL=1 removes no episode.
"""

import os
import sys

from lib.nodes import IS_CONTROL, ROOT, Node, list_files, log, write_file

holder, listener = Node("holder").start(), Node("listener").start()
for number in range(5):
    write_file(f"{holder.share}/News/{number}.mp3", 50_000)
holder.add_share()
link = holder.call("POST", "collections/create", {"path": f"{holder.share}/News", "sign": True})[
    "stable_link"
]
os.makedirs(stick := f"{ROOT}/stick")
assert holder.run_cli("collection", "export", link, stick).returncode == 0
assert listener.run_cli("collection", "import", stick).returncode == 0
if not IS_CONTROL:
    os.remove(list_files(listener.output)[1])
for options in [], [], ["--all"]:
    log(options, listener.run_cli("collection", "import", stick, *options).stderr.splitlines()[:3])
log("file_count:", file_count := len(list_files(listener.output)))
sys.exit(3 if file_count < 5 else 0)
