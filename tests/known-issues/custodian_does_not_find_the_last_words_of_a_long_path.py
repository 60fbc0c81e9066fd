"""A word that lies beyond 512 bytes of a file's directories finds the file at its publisher, and
not at the custodian.

CONTROL=1 has a path of 300 bytes.
"""

import sys

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    log,
    run_checked,
    start_deposit,
    wait_until,
    write_file,
)

publisher, custodian, listener = (
    Node("publisher").start(),
    Node("custodian", mirror_quota_gb=1).start(),
    Node("listener").start(),
)
connect_line(publisher, custodian, Node("relay").start(), listener)
directories = ["Передачи радиостанции за разные годы, собранные слушателями и оцифрованные"] * (
    2 if IS_CONTROL else 4
)
write_file(f"{publisher.share}/{'/'.join(directories)}/Сахаров/интервью.mp3", 1000)
assert publisher.add_share(accepts_flagged=True)["is_done"]
assert wait_until(lambda: listener.search("сахаров")[0], 60), "the publisher does not answer"
start_deposit(publisher, custodian)
assert wait_until(lambda: publisher.call("GET", "deposits")["own"]["state"] == "complete", 60), (
    "the deposit is incomplete after 60 s"
)
run_checked(publisher, "deposit", "release")
assert wait_until(lambda: listener.search("интервью")[0], 90), "the custodian does not answer"
result_count = len(listener.search("сахаров")[0])
log(result_count, "results for the last directory")
sys.exit(0 if result_count else 3)
