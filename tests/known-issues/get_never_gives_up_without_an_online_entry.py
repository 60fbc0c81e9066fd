"""Without `--wait`, `get` still runs after 90 s if the only holder, who is also the entry, is
offline.

CONTROL=1 keeps the entry online without the file.
"""

import signal
import subprocess
import sys

from lib.nodes import IS_CONTROL, Node, connect_line, log, write_file

holder, listener = Node("holder").start(), Node("listener").start()
connect_line(holder, listener)
path = write_file(f"{holder.share}/interview.mp3", 100_000)
assert holder.add_share()["is_done"]
content_hash = holder.get_library()[0]["hash"]
if IS_CONTROL:
    holder.call("POST", "shares/remove", {"path": path})
else:
    holder.kill(signal.SIGTERM)
try:
    result = listener.run_cli("get", content_hash, timeout_s=90)
except subprocess.TimeoutExpired as error:
    log("`get` still runs after 90 s:", error.stderr.decode().strip())
    sys.exit(3)
log("exit status", result.returncode)
