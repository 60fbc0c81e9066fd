"""`mirror import` does not take a listed recording that is below `...И справедливость`.

CONTROL=1 has no dots in that name.
"""

import json
import sys
from pathlib import Path

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    connect_line,
    find_stable_link,
    log,
    read_output,
    run_checked,
    run_shell,
    wait_until,
    write_file,
)

maintainer, mirror = Node("maintainer").start(), Node("mirror", mirror_quota_gb=1).start()
connect_line(maintainer, mirror)
# Only the disk has the recording, so the mirror cannot fetch it.
path = write_file(f"{ROOT}/disk/{'' if IS_CONTROL else '...'}И справедливость/1.mp3", 10_000)
entry = {"hash": run_shell(f"b3sum --no-names '{path}'").strip(), "name": "1.mp3", "size": 10_000}
Path(f"{ROOT}/files.jsonl").write_text(json.dumps(entry) + "\n")
link = find_stable_link(
    read_output(maintainer, "catalog", "create", "Archive", "--planned-gb", 0.1)
)
run_checked(maintainer, "catalog", "add", "--files", f"{ROOT}/files.jsonl")
run_checked(mirror, "mirror", "follow", link)
assert wait_until(lambda: mirror.call("GET", "mirror")["missing_count"], 90), (
    "the mirror has not read the catalog after 90 s"
)
result = mirror.run_cli("mirror", "import", f"{ROOT}/disk")
log(f"exit status {result.returncode}:", result.stdout, result.stderr)
sys.exit(0 if "Imported 1 file" in result.stdout + result.stderr else 3)
