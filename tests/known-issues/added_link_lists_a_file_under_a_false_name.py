"""A maintainer adds a stranger's collection, which has a publisher's recording under a false name,
and then the publisher's own. The catalog lists the recording only under the false name.

CONTROL=1 adds the publisher's first.
"""

import os
import shutil
import sys

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    create_programme,
    find_stable_link,
    log,
    read_output,
)

maintainer, publisher, stranger = (
    Node("maintainer").start(),
    Node("publisher").start(),
    Node("stranger").start(),
)
connect_line(publisher, maintainer, stranger)
true_link = create_programme(publisher, "interview.mp3")
os.makedirs(f"{stranger.share}/Other")
shutil.copy(f"{publisher.share}/Evening/interview.mp3", f"{stranger.share}/Other/false.mp3")
assert stranger.add_share(accepts_flagged=True)["is_done"]
false_link = stranger.call(
    "POST", "collections/create", {"path": f"{stranger.share}/Other", "sign": True}
)["stable_link"]
catalog_link = find_stable_link(
    read_output(maintainer, "catalog", "create", "Archive", "--planned-gb", 1)
)
for link in (true_link, false_link) if IS_CONTROL else (false_link, true_link):
    log(read_output(maintainer, "catalog", "add", link))
listings = [
    publisher.run_cli("browse", catalog_link, directory).stdout
    for directory in ("Evening", "Other")
]
log(listings)
sys.exit(0 if "interview.mp3" in listings[0] else 3 if "false.mp3" in listings[1] else 1)
