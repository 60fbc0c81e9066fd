"""A node that does not relay is never told that a friend's clock was corrected, so it withholds a
scheduled episode and calls its own clock wrong.

The friend starts 3 days behind, as a box without a battery clock does, and is corrected after the
link is up. Needs gcc. CONTROL=1 lets the publisher relay.
"""

import os
import struct
import sys
import time
from pathlib import Path

from lib.nodes import IS_CONTROL, ROOT, Node, connect_line, log, run_shell, wait_until

CLOCK_LIBRARY_SOURCE = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  static volatile long *offset_s; static int (*read_clock)(clockid_t, struct timespec *);
  if (!offset_s) { read_clock = dlsym(RTLD_NEXT, "clock_gettime"); offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0); }
  int result = read_clock(clock, time); if (clock == CLOCK_REALTIME) time->tv_sec += *offset_s; return result;
}"""


def set_clock_offset(offset_s):
    os.pwrite(offset_file, struct.pack("q", offset_s), 0)


def write_episode(number):
    path = f"{publisher.share}/News/bulletin {number}.mp3"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    Path(path).write_bytes(bytes(16) + os.urandom(5000))
    return path


Path(f"{ROOT}/clock.c").write_text(CLOCK_LIBRARY_SOURCE)
run_shell(f"gcc -shared -fPIC -o {ROOT}/clock.so {ROOT}/clock.c -ldl")
offset_file = os.open(f"{ROOT}/clock_offset", os.O_CREAT | os.O_RDWR)
set_clock_offset(0)
publisher, friend, listener = (
    Node("publisher", relay=IS_CONTROL).start(),
    Node("friend"),
    Node("listener").start(),
)
friend.environment |= {
    "LD_PRELOAD": f"{ROOT}/clock.so",
    "CLOCK_OFFSET_FILE": f"{ROOT}/clock_offset",
}
connect_line(publisher, friend.start(), listener)
write_episode(1)
publisher.add_share()
publisher.call("POST", "collections/create", {"path": f"{publisher.share}/News", "sign": True})
friend.kill()
set_clock_offset(-3 * 86400)
friend.start()
assert wait_until(lambda: publisher.call("GET", "status")["online_friend_count"], 30)
time.sleep(3)
set_clock_offset(0)
log("every clock is right from here on")
time.sleep(30)
publisher.call("POST", "publications", {"path": write_episode(2), "at": "in 10s"})
wait_until(lambda: not publisher.call("GET", "publications")["publications"], 100, 1)
time.sleep(2)
names, stages = (
    sorted(result["name"] for result in listener.search("bulletin")[0].values()),
    [publication["stage"] for publication in publisher.call("GET", "publications")["publications"]],
)
assert "bulletin 1.mp3" in names, names
log(
    f"found {names}; waiting publications {stages}; is_clock_wrong {publisher.call('GET', 'status')['is_clock_wrong']}"
)
sys.exit(0 if "bulletin 2.mp3" in names else 3)
