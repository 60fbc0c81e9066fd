"""Another program fills the disk of a mirror. The status advises a lower `mirror quota`, but that
command fails for lack of space.
"""

import shutil
import subprocess
import sys
import time

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    log,
    read_stdout,
    run_shell,
    wait_until,
    write_file,
)

maintainer, mirror = (
    Node("maintainer").start(),
    Node("mirror", tmpfs="1100M", mirror_quota_gb=0.1).start(),
)
connect_line(maintainer, mirror)
for index in range(8):
    write_file(f"{maintainer.share}/tape {index}.mp3", 2_000_000)
maintainer.add_share()
link = read_stdout(maintainer, "catalog", "create", "Archive", "--planned-gb", 0.03).split()[0]
for file in maintainer.get_library():
    read_stdout(maintainer, "catalog", "add", file["hash"])
read_stdout(mirror, "mirror", "follow", link)
mirror.run_cli("mirror", "import", maintainer.share)
assert wait_until(lambda: mirror.call("GET", "mirror")["copy_count"] == 8, 60)
time.sleep(10)
maintainer.kill()
disk = f"{mirror.base}/disk"
run_shell(f"mount -o remount,size={shutil.disk_usage(disk).used + 1_000_000} {disk}")
if not IS_CONTROL:
    subprocess.run(f"cat /dev/zero >{disk}/filler", shell=True, capture_output=True, check=False)
time.sleep(25)
log(read_stdout(mirror, "mirror", "status"))
result = mirror.run_cli("mirror", "quota", 0.008)
log("mirror quota:", result.returncode, result.stderr.strip())
sys.exit(3 if result.returncode else 0)
