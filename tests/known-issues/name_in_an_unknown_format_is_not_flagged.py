"""A recording in a format that the node does not recognize has its owner's name in its header.
`share add` offers it without a question. Needs ffmpeg.

CONTROL=1 has that name in a comment of an MP3 file.
"""

import sys
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, log, run_shell

OWNER = "Recorded by Ivan Petrov at home"
holder = Node("holder").start()
if IS_CONTROL:
    run_shell(
        f"ffmpeg -v error -f lavfi -i sine=d=1 -metadata comment='{OWNER}' {holder.share}/interview.mp3"
    )
else:
    Path(f"{holder.share}/interview.mp3").write_bytes(b"DICT" + OWNER.encode() + bytes(10_000))
assert holder.add_share()["is_done"]
offered_count = len(holder.get_library())
log(offered_count, "files are offered")
sys.exit(3 if offered_count else 0)
