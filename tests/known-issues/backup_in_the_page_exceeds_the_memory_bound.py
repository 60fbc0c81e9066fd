"""A publisher with 45,000 deposited files exceeds 55 MB plus 750 bytes a file directly after a
restart, and several times over while the page saves a backup.

CONTROL=1 has no custodian.
"""

import signal
import sys
import time
from pathlib import Path

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    log,
    mount_tmpfs,
    run_checked,
    wait_until,
    write_file,
)

FILE_COUNT = 45_000
BOUND_MB = 55 + FILE_COUNT * 750 / 1e6


def read_memory_mb(field):
    return next(
        int(line.split()[1]) * 1024 / 1e6
        for line in Path(f"/proc/{publisher.process.pid}/status").read_text().splitlines()
        if line.startswith(field)
    )


publisher, custodian = (
    Node("publisher", tmpfs="1g").start(),
    Node("custodian", mirror_quota_gb=5).start(),
)
connect_line(publisher, custodian)
if not IS_CONTROL:
    run_checked(publisher, "deposit", "request", "custodian")
    assert wait_until(lambda: custodian.call("GET", "deposits")["requests"], 20)
    run_checked(custodian, "deposit", "accept", "publisher", "--quota-gb", 5)
time.sleep(2)
custodian.kill()  # The files stay queued, which saves the time of their transfer.
mount_tmpfs(publisher.share, "1g")
for index in range(FILE_COUNT):
    write_file(
        f"{publisher.share}/Радио Свобода/{1960 + index // 1000}/Интервью с Андреем Сахаровым, часть {index}.mp3",
        16,
    )
publisher.add_share()
time.sleep(10)
publisher.kill(signal.SIGTERM)
publisher.start()
time.sleep(15)
idle_mb = read_memory_mb("VmRSS")
publisher.call("POST", "backup", {"new": "correct horse battery staple"})
time.sleep(3)
peak_mb, final_mb = read_memory_mb("VmHWM"), read_memory_mb("VmRSS")
log(
    f"bound {BOUND_MB:.0f} MB; after a restart {idle_mb:.0f} MB; peak during the backup {peak_mb:.0f} MB; afterwards {final_mb:.0f} MB"
)
sys.exit(3 if peak_mb > BOUND_MB + 68 else 0)  # Argon2id takes 64 MiB, as documented.
