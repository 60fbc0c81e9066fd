"""A programme repeats an episode on a later date, so two of its files have one content. `catalog
add` silently lists only the first name: Browse lacks the rerun's date, and no mirror answers a
search for it.

CONTROL=1 gives the rerun another content.
"""

import shutil
import sys

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_nodes,
    find_stable_link,
    log,
    read_output,
    wait_until,
    write_file,
)

maintainer, mirror, listener = (
    Node("maintainer").start(),
    Node("mirror", mirror_quota_gb=2).start(),
    Node("listener").start(),
)
connect_nodes((mirror, listener), (mirror, Node("relay").start()), (maintainer, mirror))
programme = f"{maintainer.share}/Evening"
for name in ("2020-01-01", "2021-01-01", "2021-01-02"):
    write_file(f"{programme}/{name}.mp3", 10_000)
if not IS_CONTROL:
    shutil.copy(f"{programme}/2020-01-01.mp3", f"{programme}/2021-01-01.mp3")
read_output(maintainer, "share", "add", maintainer.share)
link = find_stable_link(read_output(maintainer, "collection", "create", programme, "--sign"))
catalog_link = find_stable_link(
    read_output(maintainer, "catalog", "create", "Archive", "--planned-gb", 1)
)
log(read_output(maintainer, "catalog", "add", link))
read_output(mirror, "mirror", "follow", catalog_link)
assert wait_until(
    lambda: (
        (status := mirror.call("GET", "mirror"))["is_idle"]
        and status["copy_count"] >= 3
        and not status["missing_count"]
    ),
    90,
)
listing = read_output(listener, "browse", catalog_link, "Evening/2021")
log(listing)
maintainer.kill()
hit_count = len(listener.search("evening 2021-01-01")[0])
log("results for 2021-01-01:", hit_count)
sys.exit(0 if "2021-01-01.mp3" in listing and hit_count else 3)
