"""A friend copies its data directory to a second computer and leaves the first running. The two
copies replace each other's link with no backoff, and each new link is measured with probes. An idle
node with `relay = false` uses up a monthly quota of 20 MB on that within 150 s.

CONTROL=1 stops the first computer.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, Node, connect_nodes, log, wait_until

metered, original, copy = (
    Node("metered", relay=False, monthly_quota_gb=0.02).start(),
    Node("original").start(),
    Node("copy"),
)
connect_nodes((metered, original))
original.kill(signal.SIGTERM)
config_text = Path(f"{copy.data}/config.toml").read_text()
shutil.rmtree(copy.data)
shutil.copytree(original.data, copy.data)
Path(f"{copy.data}/config.toml").write_text(config_text)
if not IS_CONTROL:
    original.start()
copy.start()
start_time = time.time()
is_exhausted = wait_until(
    lambda: metered.call("GET", "status")["quota_state"] == "exhausted", 150, 1
)
status = metered.call("GET", "status")
log(
    f"after {time.time() - start_time:.0f} s: {status['quota_state']}, month_bytes {status['month_bytes']}, link_down_count {status['counters']['link_down_count']}, duplicated {status['duplicated_friends']}"
)
sys.exit(3 if is_exhausted else 0)
