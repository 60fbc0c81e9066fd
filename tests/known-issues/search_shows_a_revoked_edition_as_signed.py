"""A publisher's key is seized, and a colleague publishes its revocation. A listener's search still
names the known publisher as the signer of the seized node's edition.

CONTROL=1 opens the link before it searches.
"""

import sys
import time

from lib.nodes import IS_CONTROL, ROOT, Node, connect_line, log, run_checked, write_file

seized, listener, colleague = (
    Node("seized").start(),
    Node("listener").start(),
    Node("colleague").start(),
)
connect_line(seized, listener, colleague)
write_file(f"{seized.share}/Evening/1.mp3", 1000)
assert seized.add_share(accepts_flagged=True)["is_done"]
link = seized.call("POST", "collections/create", {"path": f"{seized.share}/Evening", "sign": True})[
    "stable_link"
]
run_checked(listener, "publisher", "add", "Archive", link)
run_checked(seized, "publisher", "revoke", "--root", "--output", f"{ROOT}/revocation")
run_checked(colleague, "publisher", "revoke", "--from", f"{ROOT}/revocation", "--yes")
time.sleep(3)
if IS_CONTROL:
    log(listener.run_cli("collection", "show", link).stderr)
results = listener.search("evening collection")[0].values()
assert results or IS_CONTROL, "the search has no result"
publishers = [result["publisher"] for result in results]
log("the results' publishers:", publishers)
sys.exit(3 if "Archive" in publishers else 0)
