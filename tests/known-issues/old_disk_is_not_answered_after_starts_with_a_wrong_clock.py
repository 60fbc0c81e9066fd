"""A box that its friend cannot dial starts ten times with its clock an hour behind, which is
corrected after each start. Then an older image of its disk is put back. With the right clock, the
friend ignores all of its dials.

CONTROL=1 has three such starts.
"""

import shutil
import signal
import sys
import time

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    connect_nodes,
    get_friend,
    log,
    run_shell,
    set_clock_offset,
    wait_until,
)

friend, box = Node("friend").start(), Node("box")
set_clock_offset("+0")
box.environment.update(
    LD_PRELOAD="/usr/$LIB/faketime/libfaketimeMT.so.1",
    FAKETIME_DONT_FAKE_MONOTONIC="1",
    FAKETIME_TIMESTAMP_FILE=f"{ROOT}/clock",
    FAKETIME_CACHE_DURATION="1",
)
# The box has no UDP and no forwarded TCP port, so only its own dials connect.
run_shell(
    f"nft 'table inet router {{ chain input {{ type filter hook input priority 0; meta l4proto udp drop; tcp dport {box.port} drop; }}; }}'"
)
connect_nodes((friend, box.start()))
box.kill(signal.SIGTERM)
shutil.copytree(box.data, f"{ROOT}/image")
for _ in range(3 if IS_CONTROL else 10):
    set_clock_offset("-1h")
    box.start()
    set_clock_offset("+0")
    time.sleep(12)
    # Any later connection gives the friend a serial number of the corrected clock.
    friend.kill(signal.SIGTERM)
    friend.start()
    assert wait_until(lambda: get_friend(box)["online"], 30), "the box has not connected after 30 s"
    box.kill(signal.SIGTERM)
shutil.rmtree(box.data)
shutil.copytree(f"{ROOT}/image", box.data)
box.start()
is_online = wait_until(lambda: get_friend(box)["online"], 120, 1)
log(f"the old disk is online: {is_online}; problem {get_friend(box)['problem']}")
sys.exit(0 if is_online else 3)
