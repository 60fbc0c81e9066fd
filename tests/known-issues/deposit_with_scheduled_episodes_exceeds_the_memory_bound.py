"""A publisher with a custodian has a programme of 3,000 episodes, and schedules two weeks ahead, as
the manual advises. Its memory exceeds 55 MB plus 750 bytes for each file, also after a restart.

CONTROL=1 has no custodian.
"""

import signal
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, connect_line, log, run_checked, wait_until, write_file


def read_resident_mb(node):
    return next(
        int(line.split()[1]) * 1024 / 1e6
        for line in Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
        if line.startswith("VmRSS")
    )


def wait_for_deposit():
    def is_complete():
        return (own := publisher.call("GET", "deposits")["own"]) is None or (
            own["state"],
            own["pending_change_count"],
            own["has_backlog"],
        ) == ("complete", 0, False)

    time.sleep(5)
    assert wait_until(is_complete, 240, 2)


EPISODE_COUNT, SCHEDULED_COUNT = 3000, 14
publisher, custodian = Node("publisher").start(), Node("custodian", mirror_quota_gb=1).start()
connect_line(publisher, custodian)
if not IS_CONTROL:
    run_checked(publisher, "deposit", "request", "custodian")
    assert wait_until(lambda: custodian.call("GET", "deposits")["requests"], 20)
    run_checked(custodian, "deposit", "accept", "publisher", "--quota-gb", 1)
directory = f"{publisher.share}/News"
for index in range(EPISODE_COUNT):
    write_file(f"{directory}/Вечерние новости, выпуск {index}.mp3", 200)
assert publisher.add_share()["is_done"]
run_checked(publisher, "collection", "create", directory, "--sign", "--yes")
wait_for_deposit()
publisher.kill(signal.SIGTERM)
publisher.start()
wait_for_deposit()
for day in range(1, SCHEDULED_COUNT + 1):
    run_checked(
        publisher,
        "publish",
        write_file(f"{directory}/Вечерние новости, выпуск {EPISODE_COUNT + day}.mp3", 200),
        "--at",
        f"in {24 * day}h",
    )
wait_for_deposit()
running_mb = read_resident_mb(publisher)
publisher.kill(signal.SIGTERM)
publisher.start()
wait_for_deposit()
restarted_mb = read_resident_mb(publisher)
bound_mb = 55 + 750 * (EPISODE_COUNT + SCHEDULED_COUNT) / 1e6
log(
    f"resident: {running_mb:.0f} MB after scheduling, {restarted_mb:.0f} MB after a restart; bound {bound_mb:.0f} MB"
)
sys.exit(3 if max(running_mb, restarted_mb) > bound_mb else 0)
