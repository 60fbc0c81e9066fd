"""One `share accept` excludes a recording that has moved to another share, if a new file has taken
its path and that share is accepted first.
"""

import os
import sys

from lib.nodes import IS_CONTROL, Node, log, write_file

node = Node("editor").start()
first, second = f"{node.share}/a", f"{node.share}/b"
path = write_file(f"{first}/latest.mp3", 5000)
write_file(f"{second}/0.mp3", 5000)
for share in [node.share] if IS_CONTROL else [first, second]:
    node.add_share(share)
os.rename(path, f"{second}/1.mp3")
write_file(path, 5000)
log(node.run_cli("share", "accept", "--yes").stderr)
sys.exit(0 if len(node.get_library()) == 3 else 3)
