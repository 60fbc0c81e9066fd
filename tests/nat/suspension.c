// Preloaded, this subtracts the seconds in the file SUSPENDED_PATH from CLOCK_MONOTONIC. Together
// with SIGSTOP, that is what a process sees of a suspension.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile long *suspended_s;

__attribute__((constructor)) static void map_counter(void) {
    suspended_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPENDED_PATH"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock, time);
    if (clock == CLOCK_MONOTONIC && suspended_s) time->tv_sec -= *suspended_s;
    return result;
}

// The deadline of a futex is a reading of that clock.
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    struct timespec deadline;
    if (number == SYS_futex && (b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && d && suspended_s) {
        deadline = *(struct timespec *)d;
        deadline.tv_sec += *suspended_s;
        d = (long)&deadline;
    }
    return next(number, a, b, c, d, e, f);
}
