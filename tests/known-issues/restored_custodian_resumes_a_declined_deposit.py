"""A restored custodian declines a deposit whose disk is absent. The disk returns, and after a
restart the deposit is accepted without a command. CONTROL=1 omits the restart.
"""

import os
import shutil
import signal
import sys

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    connect_line,
    restore_on_empty_disk,
    run_checked,
    save_backup,
    start_deposit,
    wait_until,
    write_file,
)

publisher = Node("publisher").start()
custodian = Node("custodian", passphrase=True, mirror_quota_gb=2).start()
connect_line(publisher, custodian)
write_file(f"{publisher.share}/interview.mp3", 5000)
publisher.add_share()
start_deposit(publisher, custodian)
path = f"{custodian.data}/deposits"
assert wait_until(lambda: any(names for _, _, names in os.walk(path)), 60)
assert wait_until(lambda: publisher.call("GET", "deposits")["own"]["state"] == "complete", 60)
save_backup(custodian)
custodian.kill(signal.SIGTERM)
os.rename(path, f"{ROOT}/disk")
restore_on_empty_disk(custodian, publisher)
assert wait_until(lambda: custodian.call("GET", "deposits")["requests"], 60)
run_checked(custodian, "deposit", "decline", "publisher")
shutil.copytree(f"{ROOT}/disk", path, dirs_exist_ok=True)
if not IS_CONTROL:
    custodian.kill(signal.SIGTERM)
    custodian.start()
sys.exit(3 if wait_until(lambda: custodian.call("GET", "deposits")["stored"], 20) else 0)
