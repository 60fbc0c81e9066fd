"""A node connects while its clock is 3 hours behind, and the clock is then corrected. When a
restored backup of that node later runs beside it, the friend ignores the original's dials: the copy
keeps the link, stays verified, and no warning appears.

CONTROL=1 has the right clock from the start.
"""

import shutil
import sys
import time
from pathlib import Path

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    connect_nodes,
    get_friend,
    log,
    run_checked,
    set_clock_offset,
    wait_until,
)

friend, original, copy = Node("friend").start(), Node("original"), Node("copy", passphrase=True)
set_clock_offset("+0" if IS_CONTROL else "-3h")
original.environment.update(
    LD_PRELOAD="/usr/$LIB/faketime/libfaketimeMT.so.1",
    FAKETIME_DONT_FAKE_MONOTONIC="1",
    FAKETIME_TIMESTAMP_FILE=f"{ROOT}/clock",
    FAKETIME_CACHE_DURATION="1",
)
connect_nodes((friend, original.start()))
friend.call(
    "POST",
    "friends/verify",
    {"name": "original", "safety_number": get_friend(friend)["safety_number"], "is_entry": True},
)
set_clock_offset("+0")
time.sleep(15)
run_checked(
    original,
    "backup",
    "export",
    f"{ROOT}/backup",
    "--backup-passphrase-file",
    f"{copy.base}/passphrase",
)
config_text = Path(f"{copy.data}/config.toml").read_text()
shutil.rmtree(copy.data)
run_checked(copy, "backup", "import", f"{ROOT}/backup")
Path(f"{copy.data}/config.toml").write_text(config_text)
run_checked(copy.start(), "friend", "restore", "friend", "--direct")
assert wait_until(lambda: get_friend(copy)["online"] or get_friend(friend)["is_duplicated"], 30), (
    "the copy has not connected after 30 s"
)
is_noticed = wait_until(lambda: get_friend(friend)["is_duplicated"], 150, 1)
log(
    "the friend sees",
    {
        key: get_friend(friend)[key]
        for key in ("online", "is_duplicated", "is_verified", "is_fallback_entry")
    },
    "; the original's problem is",
    get_friend(original)["problem"],
)
sys.exit(0 if is_noticed else 3)
