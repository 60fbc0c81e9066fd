"""A laptop behind a home router is suspended for 80 s, while a friend starts at a new address.
After the resume, its links time out and return one after another, so none counts as its first link
and it sends no beacon for 10 minutes.

CONTROL=1 restarts the node instead. The suspension is SIGSTOP with a preloaded library, built by
`cc`, that stops CLOCK_MONOTONIC meanwhile.
"""

import os
import random
import signal
import sys
import time
from pathlib import Path

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    connect_nodes,
    count_beacons,
    get_friend,
    log,
    run_shell,
    wait_until,
)

WAIT_S = 200
Path(f"{ROOT}/suspend.c").write_text(r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile long *suspended_s;
__attribute__((constructor)) static void map_counter(void) { suspended_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPENDED_PATH"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*next)(clockid_t, struct timespec *); if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock, time);
    if (clock == CLOCK_MONOTONIC && suspended_s) time->tv_sec -= *suspended_s;
    return result;
}
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*next)(long, ...); if (!next) next = dlsym(RTLD_NEXT, "syscall");
    struct timespec deadline;
    if (number == SYS_futex && (b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && d && suspended_s) {
        deadline = *(struct timespec *)d; deadline.tv_sec += *suspended_s; d = (long)&deadline;
    }
    return next(number, a, b, c, d, e, f);
}""")
run_shell(f"cc -shared -fPIC -w -o {ROOT}/suspend.so {ROOT}/suspend.c")
counter = os.open(f"{ROOT}/suspended", os.O_CREAT | os.O_RDWR, 0o600)
os.write(counter, bytes(8))


def create_node(name, ip):
    run_shell(f"ip addr add {ip}/32 dev lo")
    return Node(name, listen=f"{ip}:20000", advertised_addresses=[])


laptop, mover = create_node("laptop", "203.0.113.1"), create_node("mover", "203.0.113.2").start()
laptop.environment.update(LD_PRELOAD=f"{ROOT}/suspend.so", SUSPENDED_PATH=f"{ROOT}/suspended")
laptop.start()
others = [create_node(f"other{index}", f"203.0.113.{10 + index}").start() for index in range(5)]
# Like a home router, this admits only the flows that `laptop` has opened.
run_shell(
    "nft 'table inet router { chain input { type filter hook input priority 0; ip daddr 203.0.113.1 ct state new drop; }; }'"
)
connect_nodes((others[0], mover))
for friend in [*others, mover]:
    connect_nodes((friend, laptop))
    time.sleep(random.uniform(0.5, 2.5))
time.sleep(25)
run_shell(
    "nft 'table inet suspension { chain input { type filter hook input priority -1; ip daddr 203.0.113.1 drop; }; }'"
)
laptop.process.send_signal(signal.SIGSTOP)
suspend_time = time.time()
mover.kill(signal.SIGTERM)
run_shell(
    f"ip addr add 203.0.113.3/32 dev lo; sed -i s/203.0.113.2/203.0.113.3/ {mover.data}/config.toml"
)
mover.start()
time.sleep(75)
assert wait_until(lambda: count_beacons(mover), 60), "the friend has sent no beacon after 135 s"
time.sleep(5)
run_shell("conntrack --delete --orig-src 203.0.113.1; nft delete table inet suspension")
if IS_CONTROL:
    laptop.kill()
    laptop.start()
else:
    os.pwrite(counter, int(time.time() - suspend_time).to_bytes(8, sys.byteorder), 0)
    laptop.process.send_signal(signal.SIGCONT)
start_time = time.time()
is_online = wait_until(lambda: get_friend(mover, "laptop")["online"], WAIT_S, 1)
assert all(get_friend(other, "laptop")["online"] for other in others), "another friend is offline"
log(
    f"{time.time() - start_time:.0f} s after the resume: online {is_online}; the laptop has sent {count_beacons(laptop)} beacons"
)
sys.exit(0 if is_online else 3)
