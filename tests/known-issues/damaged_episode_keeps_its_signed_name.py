"""A downloaded episode is truncated. `get` of its programme then saves the intact one as `01
(2).mp3`, leaves the damaged one under the signed name, and fails.

CONTROL=1 deletes the episode instead.
"""

import os
import sys
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, connect_line, create_programme, log, read_stdout

publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
link = create_programme(publisher, "01.mp3", "02.mp3")
directory = read_stdout(listener, "get", link, "--wait")
if IS_CONTROL:
    os.remove(f"{directory}/01.mp3")
else:
    os.truncate(f"{directory}/01.mp3", 100)
result = listener.run_cli("get", link, "--wait", "--all")
log(f"exit status {result.returncode}, {sorted(os.listdir(directory))}:", result.stderr.strip())
is_intact = (
    Path(f"{directory}/01.mp3").read_bytes()
    == Path(f"{publisher.share}/Evening/01.mp3").read_bytes()
)
sys.exit(0 if is_intact and result.returncode == 0 else 3)
