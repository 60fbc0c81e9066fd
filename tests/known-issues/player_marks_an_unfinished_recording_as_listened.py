"""For a VBR MP3 file without a Xing header, the page takes Chromium's estimate for the duration. A
pause after that point erases the position and marks the recording as listened. Needs ffmpeg and
chromium.

CONTROL=1 writes the header.
"""

import sys
import time

from lib.browser import Browser, download_recording
from lib.nodes import IS_CONTROL, Node, connect_nodes, log, run_shell

holder, listener = Node("holder").start(), Node("listener").start()
connect_nodes((holder, listener))


# This puts it under "Continue listening".
def get_playback():
    return listener.get_downloads()[0]["playback"]


SOURCE = "-f lavfi -i anoisesrc=d=30:r=44100:seed=1 -f lavfi -i sine=d=570 -filter_complex concat=n=2:v=0:a=1"
run_shell(
    f"ffmpeg -v error {SOURCE} -q:a 0 -write_xing {int(IS_CONTROL)} {holder.share}/interview.mp3"
)
download_recording(holder, listener, 10)
browser = Browser()
browser.continue_playback(listener)
estimate_s = browser.get_media_state()["duration"]
log(
    f"the recording has 600 s; the node reports {holder.get_library()[0]['duration_s']} s, and the player {estimate_s:.0f} s"
)
target_s = int(min(estimate_s, 450))
browser.seek_to(target_s - 12)
time.sleep(15)
browser.toggle_playback()
state, playback = browser.get_media_state(), get_playback()
assert state["paused"] and 60 < state["currentTime"] < 500, state
log(f"paused at {state['currentTime']:.0f} s of 600 s; stored: {playback}")
sys.exit(
    3
    if not playback
    or playback["is_played"]
    or abs(playback["position_s"] - state["currentTime"]) > 5
    else 0
)
