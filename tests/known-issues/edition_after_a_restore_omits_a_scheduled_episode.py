"""A publisher with a custodian schedules an episode, restores a backup on an empty disk, and shares
the directory before that time. The custodian releases the episode, and the next `publish` omits it.

CONTROL=1 restores nothing.
"""

import sys
import time

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    create_programme,
    log,
    read_stdout,
    restore_on_empty_disk,
    run_checked,
    save_backup,
    start_deposit,
    wait_until,
    write_file,
)

publisher = Node("publisher", passphrase=True).start()
custodian = Node("custodian", mirror_quota_gb=2).start()
connect_line(publisher, custodian)


def wait_for_deposit():
    time.sleep(2)
    assert wait_until(
        lambda: publisher.call("GET", "deposits?refresh=true")["own"]["state"] == "complete", 60
    )


def is_episode_released():
    publisher.call("GET", "deposits?refresh=true")
    lines = read_stdout(publisher, "deposit", "files").splitlines()
    return any("released" in line and "2.mp3" in line for line in lines)


start_deposit(publisher, custodian)
create_programme(publisher, "1.mp3")
wait_for_deposit()
run_checked(publisher, "deposit", "release", "--yes")
directory = f"{publisher.share}/Evening"
release_unix_s = int(time.time()) + 40
release_time = time.strftime("%F %T UTC", time.gmtime(release_unix_s))
run_checked(publisher, "publish", write_file(f"{directory}/2.mp3", 30_000), "--at", release_time)
wait_for_deposit()
save_backup(publisher)
if not IS_CONTROL:
    restore_on_empty_disk(publisher, custodian)
    wait_for_deposit()
publisher.add_share()
run_checked(publisher, "collection", "create", directory, "--sign")
assert time.time() < release_unix_s, "the set-up has outlasted the embargo"
assert wait_until(is_episode_released, 300, 1), "the custodian does not release 2.mp3"
run_checked(publisher, "publish", write_file(f"{directory}/3.mp3", 30_000))
collections = publisher.call("GET", "collections")["collections"]
file_count = max(collections, key=lambda collection: collection["serial"])["file_count"]
log("the newest edition has", file_count, "of 3 files")
sys.exit(0 if file_count == 3 else 3)
