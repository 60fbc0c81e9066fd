"""A node whose clock is reset to the same date at each power loss takes the traffic count of its
previous wrong-clock run. So an exhausted quota is available again, and what is then transferred is
dropped from the month's count.

CONTROL=1 omits the first such run.
"""

import signal
import sys

from lib.nodes import IS_CONTROL, Node, connect_line, log, wait_until, write_file

WRONG_CLOCK = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME": "@2020-01-01 00:00:00",
}
holder, entry, node = (
    Node("holder").start(),
    Node("entry").start(),
    Node("node", monthly_quota_gb=0.01, download_limit_kbit=20_000).start(),
)
connect_line(holder, entry, node)
write_file(f"{holder.share}/interview.mp3", 40_000_000)
holder.add_share()
environment = node.environment


def restart_node(is_clock_wrong):
    node.kill(signal.SIGTERM)
    node.environment = environment | (WRONG_CLOCK if is_clock_wrong else {})
    node.start()


def get_quota():
    status = node.call("GET", "status")
    return status["quota_state"], status["month_bytes"], status["received_bytes"]


if not IS_CONTROL:
    restart_node(True)
    restart_node(False)
node.call("POST", "downloads", {"hash": holder.get_library()[0]["hash"]})
assert wait_until(lambda: get_quota()[0] == "exhausted", 90), (
    "the quota is not exhausted after 90 s"
)
log("right clock: quota_state, month_bytes, received_bytes:", get_quota())
restart_node(True)
log("wrong clock, at the start:", get_quota())
wait_until(lambda: get_quota()[2] > 9_000_000, 40)
_, _, received_bytes = get_quota()
restart_node(False)
log(
    f"{received_bytes} more bytes were received with the wrong clock; right clock again:",
    get_quota(),
)
sys.exit(3 if received_bytes > 1_000_000 else 0)
