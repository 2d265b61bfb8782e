// Preloaded into a node, this takes from its clocks the nanoseconds in the file $FROZEN_NANOS. Adding a pause's length
// to that file before SIGCONT hides the pause from the node, as a hypervisor can.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

#ifndef __x86_64__
#error "the vDSO is redirected with x86-64 instructions"
#endif

static volatile int64_t *missed;

static int read_clock(clockid_t clock, struct timespec *time) {
    int64_t before;
    long code;
    do {
        before = *missed;
        __asm__ volatile("syscall" : "=a"(code) : "a"(SYS_clock_gettime), "D"(clock), "S"(time) : "rcx", "r11", "memory");
    } while (before != *missed);
    if (code || (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME)) return code;
    int64_t nanos = time->tv_sec * 1000000000 + time->tv_nsec - before;
    *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    return 0;
}

// The protocol's clock calls the vDSO without going through libc, so it is the vDSO's function that is replaced.
__attribute__((constructor)) static void redirect_vdso(void) {
    missed = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("FROZEN_NANOS"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    // The mapping cannot be split, so all of it is made writable.
    unsigned long from = 0, to = 0;
    FILE *maps = fopen("/proc/self/maps", "r");
    for (char line[512]; fgets(line, sizeof line, maps);)
        if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &from, &to);
    fclose(maps);
    if (!entry || mprotect((void *)from, to - from, PROT_READ | PROT_WRITE | PROT_EXEC)) {
        perror("the clocks cannot be frozen");
        exit(2);
    }
    // movabs $read_clock, %rax; jmp *%rax
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *target = read_clock;
    memcpy(jump + 2, &target, sizeof target);
    memcpy(entry, jump, sizeof jump);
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
