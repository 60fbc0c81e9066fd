"""An MP3 file with the UTF-8 title `Çà` is offered with the title `За`. Needs ffmpeg.

CONTROL=1 has the title `Çà et là`.
"""

import sys

from lib.nodes import IS_CONTROL, Node, log, run_shell

TITLE = "Çà et là" if IS_CONTROL else "Çà"
holder = Node("holder").start()
run_shell(f"ffmpeg -v error -f lavfi -i sine=d=1 -metadata title='{TITLE}' {holder.share}/song.mp3")
assert holder.add_share(accepts_flagged=True)["is_done"]
title = holder.get_library()[0]["title"]
log("title:", title)
sys.exit(0 if title == TITLE else 3)
