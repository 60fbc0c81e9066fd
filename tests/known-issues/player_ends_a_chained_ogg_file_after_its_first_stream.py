"""A capture of an Ogg Opus broadcast has one logical stream for each title. The page ends it after
the first stream without a notice, and marks it as listened. Needs ffmpeg and chromium.

CONTROL=1 writes one stream.
"""

import sys
import time

from lib.browser import start_playback
from lib.nodes import IS_CONTROL, Node, connect_nodes, log, run_shell

holder, listener = Node("holder").start(), Node("listener").start()
connect_nodes((holder, listener))


for index, duration_s in enumerate([120] if IS_CONTROL else [40, 40, 40]):
    run_shell(
        f"ffmpeg -v error -f lavfi -i sine=d={duration_s} -c:a libopus -fflags +bitexact -serial_offset {index} -f ogg - >> {holder.share}/broadcast.opus"
    )
browser = start_playback(holder, listener, 34)
time.sleep(9)
state, notice, playback = (
    browser.get_media_state(),
    browser.get_notice(),
    listener.get_downloads()[0]["playback"],
)
log(f"11 s after second 34 of 120: player {state}, notice {notice!r}, stored {playback}")
sys.exit(3 if playback["is_played"] or (state["paused"] and not notice) else 0)
