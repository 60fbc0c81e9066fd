"""If the program's path has an apostrophe, `service install` writes a unit that systemd refuses.
Needs systemd-analyze.

CONTROL=1 uses a space.
"""

import glob
import os
import shutil
import subprocess
import sys
from pathlib import Path

from lib.nodes import IS_CONTROL, ROOT, VESNA, Node, log, write_file

DIRECTORY_NAME = "radio tools" if IS_CONTROL else "editor's tools"

for name in ("systemctl", "loginctl"):  # The mock manager accepts the unit, and starts no process.
    write_file(f"{ROOT}/mock/{name}", 0)
    os.chmod(f"{ROOT}/mock/{name}", 0o755)
    Path(f"{ROOT}/mock/{name}").write_text(
        '#!/bin/sh\n[ "$2" = restart ] && exit 1\necho Linger=yes\n'
    )
node = Node("node")
program_path = f"{ROOT}/{DIRECTORY_NAME}/vesna"
os.makedirs(os.path.dirname(program_path))
shutil.copy(VESNA, program_path)
result = subprocess.run(
    [program_path, "service", "install"],
    env=dict(node.environment, PATH=f"{ROOT}/mock:{os.environ['PATH']}"),
    capture_output=True,
    text=True,
    check=False,
)
unit_paths = glob.glob(f"{ROOT}/home/.config/systemd/user/*.service")
if not unit_paths:
    assert not IS_CONTROL, result.stderr
    log("refused:", result.stderr.strip())
    sys.exit(0)
verification = subprocess.run(
    ["systemd-analyze", "verify", "--man=no", *unit_paths],
    capture_output=True,
    text=True,
    check=False,
)
log("systemd-analyze verify:", verification.returncode, verification.stderr.strip())
sys.exit(3 if "special characters" in verification.stderr else verification.returncode)
