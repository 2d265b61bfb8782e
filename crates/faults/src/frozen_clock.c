// Preloaded into a node, this takes from its clocks the nanoseconds in the file $FROZEN_NANOS. Adding a pause's length
// to that file before SIGCONT hides the pause from the node, as a hypervisor can.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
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
