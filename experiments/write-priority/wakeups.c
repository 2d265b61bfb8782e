// How long threads that wake often wait for a core beside busy threads of another priority.
//
//     cc -O2 -pthread wakeups.c -o wakeups && taskset -c 0-2 ./wakeups POLICY NICENESS SLICE_MS
//
// The three arguments are those of the busy threads. The policy is 0 for normal, 3 for batch and 5
// for idle, and a slice of 0 is the kernel's own.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { BUSY_THREADS = 3, WAKING_THREADS = 5, ROUNDS = 3000 };

static struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t niceness;
    uint32_t priority;
    uint64_t slice_nanos, deadline, period;
} attributes = {.size = sizeof attributes};
static double waits[WAKING_THREADS * ROUNDS];

static double millis(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static void *stay_busy(void *unused) {
    if (syscall(SYS_sched_setattr, 0, &attributes, 0)) perror("sched_setattr");
    for (;;) millis(CLOCK_MONOTONIC);
    return unused;
}

// Sleeps for 1 ms and computes for 0.3, in turn.
static void *wake_often(void *results) {
    for (int round = 0; round < ROUNDS; round++) {
        double began = millis(CLOCK_MONOTONIC);
        usleep(1000);
        double until = millis(CLOCK_THREAD_CPUTIME_ID) + 0.3;
        while (millis(CLOCK_THREAD_CPUTIME_ID) < until) {}
        ((double *)results)[round] = millis(CLOCK_MONOTONIC) - began - 1.3;
    }
    return NULL;
}

static int compare(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

int main(int count, char **arguments) {
    if (count != 4) return 2;
    attributes.policy = atoi(arguments[1]);
    attributes.niceness = atoi(arguments[2]);
    attributes.slice_nanos = atof(arguments[3]) * 1e6;
    pthread_t busy, waking[WAKING_THREADS];
    for (int i = 0; i < BUSY_THREADS; i++) pthread_create(&busy, NULL, stay_busy, NULL);
    for (int i = 0; i < WAKING_THREADS; i++) pthread_create(waking + i, NULL, wake_often, waits + i * ROUNDS);
    for (int i = 0; i < WAKING_THREADS; i++) pthread_join(waking[i], NULL);
    int all = WAKING_THREADS * ROUNDS;
    double total = 0;
    for (int i = 0; i < all; i++) total += waits[i];
    qsort(waits, all, sizeof *waits, compare);
    printf("waits in ms: mean %.2f, p99 %.2f\n", total / all, waits[all * 99 / 100]);
}
