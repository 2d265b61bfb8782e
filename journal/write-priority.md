# The kernel puts writes first

**Problem.** At full size, the owner that nine in ten late writes waited for ran its write threads on 1.05 cores. They waited for 4.3, while flushes, followers and queries ran on 1.3. The budget kept its order by counting threads, and it counted a write thread
that waited as needing a core. So on other nodes queries had one thread while 0.5 to 0.8 cores were idle. Counting failed both. Part of that waiting was [yields at locks](table-lock.md).

## What the kernel offers

`experiments/write-priority/wakeups.c` runs five threads that wake each millisecond beside three busy ones, on three cores of Linux 7.3. Single runs on a shared machine:

| The busy threads | Mean wait, ms | p99 |
| --- | --- | --- |
| At the same priority | 0.43 | 5.0 |
| Niceness 5 | 0.39 | 4.8 |
| **Niceness 10** | 0.26 | 3.9 |
| Niceness 19 | 0.22 | 0.7 |
| Slices of 5 ms, at the same niceness | 0.60 | 6.1 |
| Slices of 5 ms at niceness 10; the same with `SCHED_BATCH` | 0.28; 0.29 | 1.0; 3.9 |
| `SCHED_IDLE` | 0.15 | 0.4 |

The weakest priorities are best here, and were not chosen. These threads take locks that writes and heartbeats take too. On a full core, one that is interrupted with a lock waits about ten slices at niceness 10, and 340 with `SCHED_IDLE`, which is longer than a standby waits.
Longer slices need unsafe code, and gained nothing that held in both runs. Raising the write threads instead needs a privilege.

## Other programs

Niceness was [tried and removed](cpu-priority.md), because it also ranks a thread against other programs, and queries starved beside them. A thread cannot raise its priority again. So the budget now has two sets of threads, and chooses at each poll.

| The node, over the last 250 ms | Its other work runs | Threads for that work |
| --- | --- | --- |
| Used more of its CPUs than all other programs together | At niceness 10 | One for every core |
| The same, but it has more CPUs than `--cores` | At niceness 10 | What writes leave, since no priority helps under a quota |
| Used less than they did | At the process's niceness | What writes leave |

If neighbours take what the lowered threads give up, the node stops being the main user, and the threads are level again. Writes wait for takeovers, so their first thread is never lowered. Nor is that of flushes while writes need every core, since
[starved flushes](acknowledgment-gate.md#making-way-starved-flushes) stop every tenant.

This replaces making way for bursts, with its credit for stops. **A node beside busier programs has lost that,** which includes small pods on a large shared host. It was not measured there.

## Figures

One node on two cores of a busy machine, with 146,000 records and 500 queries a second. Three runs of each in turn, with this change alone (`write_costs.py`):

| | Before | After |
| --- | --- | --- |
| Write threads' wait for a core, over their CPU time | 1.80, 1.66, 1.04 | 1.28, 0.97, 1.00 |
| Acknowledgment p99, ms | 394, 389, 379 | 387, 384, 374 |
| Query p99, ms | 313, 405, 228 | 235, 219, 226 |

Six nodes of two cores on a quiet machine, with far more queries than fit, and still working off a cold start:

| | Before | After |
| --- | --- | --- |
| Acknowledgment p99, ms | 5,570, 4,760, 426 | 591, 3,710, 448 |
| Queries answered a second | 258, 118, 399 | 392, 255, 396 |

The same with half the writes, and 1,000 queries a second:

| | Before | After |
| --- | --- | --- |
| Write threads' wait over their CPU time | 1.05, 1.07, 1.08 | 0.98, 0.96, 0.98 |
| Acknowledgment p99, ms | 414, 412, 410 | 413, 414, 418 |
| Query p99, ms | 2,220, 2,150, 2,170 | 1,890, 2,010, 1,710 |
| Failed queries, of 12,000 | 2,365, 3,491, 3,244 | 2,832, 2,308, 374 |

At five times one core's capacity (`experiments/overload/goodput.py`, one run each, with other changes too), the steady tenant's p99 was 534 ms before and 477 after. Goodput was 148 and 131% of an estimated capacity, and flushes had 6 and 4 s.

So alone it takes a little off the writes' waits and the queries' tail, and no gain in acknowledgments was shown. At full size the write threads' waiting at the peak fell from 72 threads to 29, and failed queries from 32% to 1.3%, but [much else changed too](one-departure.md#figures).
