"""`publish --at "in 48h"` is refused while no friend is online.

CONTROL=1 keeps the friend online.
"""

import signal
import sys
import time

from lib.nodes import IS_CONTROL, Node, connect_line, create_programme, log, write_file

publisher, friend = Node("publisher").start(), Node("friend").start()
connect_line(publisher, friend)
create_programme(publisher, "1.mp3")
if not IS_CONTROL:
    friend.kill(signal.SIGTERM)
    publisher.kill(signal.SIGTERM)
    publisher.start()
time.sleep(5)
result = publisher.run_cli(
    "publish", write_file(f"{publisher.share}/Evening/2.mp3", 1000), "--at", "in 48h"
)
log(result.stdout, result.stderr)
sys.exit(3 if result.returncode and "friend" in result.stderr else result.returncode)
