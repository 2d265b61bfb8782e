// Preloaded into a node, this takes from its clocks the nanoseconds in the file $FROZEN_NANOS. Adding a pause's length
// to that file before SIGCONT hides the pause from the node, as a hypervisor can.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile int64_t *missed;

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!missed) {
        real = dlsym(RTLD_NEXT, "clock_gettime");
        missed = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("FROZEN_NANOS"), O_RDONLY), 0);
    }
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME) return real(clock, time);
    int64_t before;
    do {
        before = *missed;
        real(clock, time);
    } while (before != *missed);
    int64_t nanos = time->tv_sec * 1000000000 + time->tv_nsec - before;
    *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    return 0;
}

// Rust waits on a futex until a time on its own clock. The kernel's is later, so such a wait would end early.
long syscall(long number, ...) {
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    struct timespec until;
    if (number == SYS_futex && (arguments[1] & FUTEX_CMD_MASK & 0xff) == FUTEX_WAIT_BITSET && arguments[3] && missed) {
        until = *(struct timespec *)arguments[3];
        int64_t nanos = until.tv_nsec + *missed;
        until = (struct timespec){until.tv_sec + nanos / 1000000000, nanos % 1000000000};
        arguments[3] = (long)&until;
    }
    return next(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
