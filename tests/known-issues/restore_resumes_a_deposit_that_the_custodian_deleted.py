"""A custodian has ended a deposit after its backup. The restore mentions no deposit, and the node
stores and serves those recordings again.
"""

import shutil
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, ROOT, Node, connect_line, log, read_stdout, wait_until, write_file

PASSPHRASE = "correct horse battery staple"
PASSPHRASE_PATH = f"{ROOT}/passphrase"
Path(PASSPHRASE_PATH).write_text(PASSPHRASE + "\n")


def get_deposit():
    return publisher.call("GET", "deposits")["own"]


def start_deposit(custodian):
    read_stdout(publisher, "deposit", "request", custodian.name)
    assert wait_until(lambda: custodian.call("GET", "deposits")["requests"], 20)
    read_stdout(custodian, "deposit", "accept", publisher.name, "--quota-gb", 1)


publisher, custodian, listener = (
    Node("publisher", upload_limit_kbit=8000).start(),
    Node("custodian", mirror_quota_gb=2).start(),
    Node("listener").start(),
)
connect_line(publisher, custodian, listener)
start_deposit(custodian)
write_file(f"{publisher.share}/interview.mp3", 30_000)
publisher.add_share()
assert wait_until(lambda: get_deposit()["released"]["file_count"] == 1, 60)


def export_backup():
    read_stdout(
        custodian, "backup", "export", f"{ROOT}/backup", "--backup-passphrase-file", PASSPHRASE_PATH
    )


if not IS_CONTROL:
    export_backup()
read_stdout(
    custodian, "deposit", "delete", custodian.call("GET", "deposits")["stored"][0]["id"], "--yes"
)
if IS_CONTROL:
    export_backup()
time.sleep(3)
assert not listener.search("interview")[0]

custodian.kill()
shutil.rmtree(custodian.data)
custodian.environment["VESNA_PASSPHRASE_FILE"] = PASSPHRASE_PATH
messages = custodian.run_cli("backup", "import", f"{ROOT}/backup").stderr
custodian.start()
for name in "publisher", "listener":
    messages += custodian.run_cli("friend", "restore", name, "--direct").stderr
log(messages.strip())
assert wait_until(lambda: custodian.call("GET", "status")["online_friend_count"] == 2, 60)
time.sleep(10)
found = listener.search("interview")[0]
log("the listener finds:", [file["name"] for file in found.values()])
sys.exit(3 if found else 0)
