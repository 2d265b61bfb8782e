// How many of its CPUs does the kernel leave idle while threads are ready to run?
// Usage: taskset -c 0-3 ./placement THREADS WORK_US NAP_US NICENESS [pin]
// Each thread computes, naps and repeats. With `pin`, thread i stays on the i-th allowed CPU.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long work_us, nap_us, niceness, pins;
static double ran[64], waited[64];
static cpu_set_t allowed;

static double seconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void *run(void *argument) {
  long number = (long)argument, skip = number % CPU_COUNT(&allowed);
  for (int cpu = 0; pins && cpu < CPU_SETSIZE; cpu++)
    if (CPU_ISSET(cpu, &allowed) && skip-- == 0) {
      cpu_set_t one;
      CPU_ZERO(&one);
      CPU_SET(cpu, &one);
      sched_setaffinity(0, sizeof one, &one);
    }
  if (nice(niceness) < 0) perror("nice");
  unsigned seed = number;
  for (double end = seconds(CLOCK_MONOTONIC) + 2; seconds(CLOCK_MONOTONIC) < end;) {
    double until = seconds(CLOCK_THREAD_CPUTIME_ID) + rand_r(&seed) % (2 * work_us) / 1e6;
    while (seconds(CLOCK_THREAD_CPUTIME_ID) < until) {}
    usleep(rand_r(&seed) % (2 * nap_us));
  }
  FILE *stat = fopen("/proc/thread-self/schedstat", "r");
  if (fscanf(stat, "%lf %lf", &ran[number], &waited[number]) != 2) abort();
  return 0;
}

int main(int count, char **words) {
  long threads = atol(words[1]);
  work_us = atol(words[2]), nap_us = atol(words[3]), niceness = atol(words[4]), pins = count > 5;
  sched_getaffinity(0, sizeof allowed, &allowed);
  pthread_t started[64];
  for (long i = 0; i < threads; i++) pthread_create(&started[i], 0, run, (void *)i);
  double all_ran = 0, all_waited = 0;
  for (long i = 0; i < threads; i++) {
    pthread_join(started[i], 0);
    all_ran += ran[i] / 2e9, all_waited += waited[i] / 2e9;
  }
  printf("%ld threads, %ld us of work, %ld of nap, niceness %ld%s: ran on %.2f cores, waited for %.2f\n",
         threads, work_us, nap_us, niceness, pins ? ", pinned" : "", all_ran, all_waited);
}
