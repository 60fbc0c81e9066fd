"""A publisher with a custodian has two programmes, runs `publisher redirect`, and deletes an
episode of Music. A withdrawal in News then takes the link of News offline, and not even `deposit
release` helps. CONTROL=1 deletes nothing.
"""

import os
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, log, run_checked, wait_until, write_file


def list_deposited_files():
    return [
        (file["name"], file["state"])
        for file in publisher.call("GET", "deposits/own/files")["files"]
    ]


def wait_for_deposit():
    def is_complete():
        own = publisher.call("GET", "deposits")["own"]
        return (
            own["state"] == "complete"
            and own["pending_change_count"] == own["withdrawal_count"] == 0
        )

    time.sleep(2)
    assert wait_until(is_complete, 60)


def create_edition(title):
    return publisher.call(
        "POST", "collections/create", {"path": f"{publisher.share}/{title}", "sign": True}
    )["stable_link"]


publisher, custodian, listener = (
    Node("publisher").start(),
    Node("custodian", mirror_quota_gb=1).start(),
    Node("listener").start(),
)
connect_line(publisher, custodian, listener)
run_checked(publisher, "deposit", "request", "custodian")
assert wait_until(lambda: custodian.call("GET", "deposits")["requests"], 20)
for name in "News/news-1", "News/news-2", "Music/music-1", "Music/music-2":
    write_file(f"{publisher.share}/{name}.mp3", 5000)
publisher.add_share()
link = create_edition("News")
create_edition("Music")
run_checked(custodian, "deposit", "accept", "publisher", "--quota-gb", 1)
assert wait_until(
    lambda: publisher.call("GET", "deposits")["own"]["released"]["file_count"] == 6, 60
)
key = publisher.call("POST", "publishers/export", {"new": "correct horse battery staple"})["key"]
publisher.call("POST", "publishers/confirm-export", {"key": key})
run_checked(publisher, "publisher", "redirect")
wait_for_deposit()
if not IS_CONTROL:
    os.remove(f"{publisher.share}/Music/music-1.mp3")
    time.sleep(4)
    wait_for_deposit()
run_checked(publisher, "share", "remove", f"{publisher.share}/News/news-1.mp3")
wait_for_deposit()
run_checked(publisher, "deposit", "release")
wait_for_deposit()
time.sleep(12)
log(run_checked(publisher, "deposit", "status").stdout)
log("not released:", [file for file in list_deposited_files() if file[1] != "released"])
result = listener.run_cli("collection", "show", link)
log(result.returncode, result.stdout, result.stderr.strip())
sys.exit(0 if "news-2.mp3" in result.stdout else 3)
