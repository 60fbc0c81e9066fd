"""A pinned file is deleted after a change of custodian, so only the former one has it. The
publisher is told that the file is lost, and a return to that custodian is refused with the advice
to withdraw it, although `deposit recover` works.
"""

import os
import sys
import time

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    connect_nodes,
    log,
    read_stdout,
    wait_until,
    write_file,
)


def get_deposit():
    return publisher.call("GET", "deposits")["own"]


def accept_deposit(custodian):
    assert wait_until(lambda: custodian.call("GET", "deposits")["requests"], 20)
    read_stdout(custodian, "deposit", "accept", "publisher", "--quota-gb", 1)


publisher = Node("publisher").start()
former, current = (
    Node("former", mirror_quota_gb=2).start(),
    Node("current", mirror_quota_gb=2).start(),
)
connect_nodes((publisher, former), (publisher, current))
read_stdout(publisher, "deposit", "request", "former")
paths = [write_file(f"{publisher.share}/interview {index}.mp3", 5000) for index in range(2)]
publisher.add_share()
accept_deposit(former)
content_hash = next(file["hash"] for file in publisher.get_library() if file["path"] == paths[0])
assert wait_until(lambda: get_deposit()["released"]["file_count"] == 2, 60)
read_stdout(publisher, "deposit", "pin", content_hash)
time.sleep(2)
if IS_CONTROL:
    os.remove(paths[0])
else:
    read_stdout(publisher, "deposit", "request", "current")
    time.sleep(8)
    os.remove(paths[0])
    time.sleep(5)
    accept_deposit(current)
time.sleep(15)
log(read_stdout(publisher, "deposit", "status"))
log(read_stdout(publisher, "deposit", "files"))
log("return:", publisher.run_cli("deposit", "request", "former").stderr.strip())
lost_count = get_deposit()["lost"]["file_count"]
result = publisher.run_cli("deposit", "recover", content_hash, f"{ROOT}/recovered.mp3")
log("deposit recover:", result.returncode)
sys.exit(3 if lost_count and result.returncode == 0 else 0)
