"""An encoder that writes to a pipe leaves the sample count of a FLAC file at 0, which means unknown
(RFC 9639, section 8.2). The slider then covers 0 s of the complete download. Needs ffmpeg and
chromium.

CONTROL=1 encodes to a file.
"""

import sys

from lib.browser import start_playback
from lib.nodes import IS_CONTROL, Node, connect_nodes, log, run_shell

holder, listener = Node("holder").start(), Node("listener").start()
connect_nodes((holder, listener))


run_shell(
    f"ffmpeg -v error -f lavfi -i sine=d=120 -f flac {'' if IS_CONTROL else '- >'} {holder.share}/broadcast.flac"
)
browser = start_playback(holder, listener, 20)
range_s, notice = browser.get_slider_range_s(), browser.get_notice()
log(
    f"the recording has 120 s; the node reports {holder.get_library()[0]['duration_s']} s, and the slider covers {range_s} s; notice {notice!r}"
)
sys.exit(3 if abs(range_s - 120) > 12 and not notice else 0)
