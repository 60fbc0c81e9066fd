"""A stick with one download stops answering. The page's wipe then never answers, and does not
delete the download on the healthy disk. Needs exfat-fuse and exfatprogs.

CONTROL=1 leaves the stick running. WIPE=cli uses the command.
"""

import atexit
import os
import signal
import subprocess
import sys
import threading
import time

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    connect_line,
    list_files,
    log,
    run_shell,
    wait_until,
    write_file,
)

os.makedirs(stick := f"{ROOT}/stick")
device_path = run_shell(
    f"truncate -s 100M {ROOT}/image; mkfs.exfat {ROOT}/image >&2; losetup -f --show {ROOT}/image"
).strip()
driver = subprocess.Popen(
    ["mount.exfat-fuse", "-d", device_path, stick],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
    start_new_session=True,
)
atexit.register(
    lambda: (
        driver.send_signal(signal.SIGCONT),
        subprocess.run(["umount", "-l", stick], check=False),
        driver.terminate(),
    )
)
is_mounted = wait_until(lambda: os.path.ismount(stick), 10)
run_shell(f"losetup -d {device_path}")
assert is_mounted

holder, owner = Node("holder").start(), Node("owner").start()
connect_line(holder, owner)
for name in ("first.mp3", "second.mp3"):
    write_file(f"{holder.share}/{name}", 100_000)
holder.add_share()
first, second = (file["hash"] for file in holder.get_library())
assert (
    owner.run_cli("get", first).returncode == 0
    and owner.run_cli("get", second, "-o", f"{stick}/").returncode == 0
)
if not IS_CONTROL:
    driver.send_signal(signal.SIGSTOP)
    time.sleep(3)
if os.environ.get("WIPE") == "cli":

    def wipe():
        return log(owner.run_cli("wipe", "--yes", "--downloads").stderr)
else:

    def wipe():
        return log(owner.call("POST", "wipe", {"delete_downloads": True}))


thread = threading.Thread(target=wipe, daemon=True)
thread.start()
thread.join(50)
remaining = list_files(owner.output)
log(
    "the wipe has ended within 50 s:",
    not thread.is_alive(),
    "; config.toml exists:",
    os.path.exists(f"{owner.data}/config.toml"),
    "; on the healthy disk:",
    remaining,
)
driver.send_signal(signal.SIGCONT)
thread.join(20)
sys.exit(3 if remaining else 0)
