"""A capture that joins an Ogg broadcast after 2 hours starts at that granule position. The node
reports its 120 s, but the slider covers the 2 hours too. Needs ffmpeg and chromium.

CONTROL=1 starts at position 0.
"""

import sys

from lib.browser import start_playback
from lib.nodes import IS_CONTROL, Node, connect_nodes, log, run_shell

holder, listener = Node("holder").start(), Node("listener").start()
connect_nodes((holder, listener))


run_shell(
    f"ffmpeg -v error -f lavfi -i sine=d=120 -c:a libvorbis -output_ts_offset {0 if IS_CONTROL else 7200} {holder.share}/broadcast.ogg"
)
browser = start_playback(holder, listener, 20)
range_s, notice = browser.get_slider_range_s(), browser.get_notice()
log(
    f"the recording has 120 s; the node reports {holder.get_library()[0]['duration_s']} s, and the slider covers {range_s} s; notice {notice!r}"
)
sys.exit(3 if abs(range_s - 120) > 12 and not notice else 0)
