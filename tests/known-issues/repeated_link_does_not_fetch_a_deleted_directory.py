"""The user deletes a downloaded programme's directory in a file manager, and runs `get` with its
link again. No episode is fetched.

CONTROL=1 adds `--all`.
"""

import shutil
import sys

from lib.nodes import IS_CONTROL, Node, connect_line, create_programme, list_files, log, read_stdout

publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
link = create_programme(publisher, "1.mp3", "2.mp3")
shutil.rmtree(read_stdout(listener, "get", link, "--wait"))
result = listener.run_cli("get", link, "--wait", *(["--all"] if IS_CONTROL else []))
paths = [path for path in list_files(listener.output) if path.endswith(".mp3")]
log(f"exit status {result.returncode}, {len(paths)} of 2 episodes:", result.stderr.strip())
sys.exit(0 if len(paths) == 2 else 3)
