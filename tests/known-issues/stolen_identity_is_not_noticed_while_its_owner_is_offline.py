"""A copy of a node's data directory connects to a friend while the original is stopped. The
original then returns, and the friend sees no warning.

CONTROL=1 runs both at once.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, connect_nodes, get_friend, log, wait_until

friend, original, copy = Node("friend").start(), Node("original").start(), Node("copy")
connect_nodes((friend, original))
original.kill(signal.SIGTERM)
config_text = Path(f"{copy.data}/config.toml").read_text()
shutil.rmtree(copy.data)
shutil.copytree(original.data, copy.data)
Path(f"{copy.data}/config.toml").write_text(config_text)
copy.start()
assert wait_until(lambda: get_friend(copy)["online"], 30), "the copy has not connected after 30 s"
time.sleep(5)
if not IS_CONTROL:
    copy.kill(signal.SIGTERM)
time.sleep(2)
original.start()
is_noticed = wait_until(lambda: get_friend(friend)["is_duplicated"], 60, 1)
log(
    f"the friend sees a duplicate: {is_noticed}; the original is online: {get_friend(original)['online']}"
)
sys.exit(0 if is_noticed else 3)
