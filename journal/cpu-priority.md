# Who gets a busy core

**Problem.** The design says that queries never starve ingest. The first answer was a niceness for each runtime: 0 for sockets and
leases, 1 for tables, 2 for the gateway and flushes, and 5 for queries. Then the outside check failed an upgrade (seed 22002) with 747
query time-outs on a machine that other programs kept busy, while its writes were on time. Niceness ranks a thread against every
thread of its cgroup, and not only against its own process's.

## Beside other programs

Four nodes with `--cores 2`, half of them with next to no memory cache, on 8 cores beside 20 busy loops
(`experiments/overload/neighbours.sh`). The load is the outside check's, with `--ballast 2000 --crowd 30000`. One run each.

| Niceness of queries | Median read in each 15 s, under `--faults late-writes` | The same in each 30 s of `--scenario upgrade` |
| --- | --- | --- |
| 5, as in 0.2.0 | 28, 256, 2,011, 3,085 ms | 6 to 16 s |
| 5, not inherited twice | 31, 278, 100, 678 | |
| 2 | 24, 66, 47, 369 | 1.2 to 3.2 s after the first minute. Failed, with 294 errors in the upgrade steps |
| 0, with writes still at 1 and 2 | 18, 86, 168, 44 | |
| 0 for every thread | | 0.23 to 0.58 s. Still about 20 errors in one step, and stopped before its verdict |

The second row is a plain bug. `nice` adds to what a thread inherited, and tokio starts blocking threads from worker threads, so the
disk cache's reads ran at 10. A listing of the threads showed it; nobody had looked. It also showed that a query waited for the
cache's disk for as long as that took, though the bucket has every block. A read now has a second.

Wrong guess: that being level with the gateway would do. At 2, the two query threads of a node without a cache ran for 0.43 of a core
and queued for 1.69. Their profile was flat, so this was simply more work than their share, and near that edge a share that is 1.5 times
larger makes the wait 5 to 10 times shorter.

## Beside its own writes

To see what niceness had bought, one node on two cores took 175,000 lines a second, which need about 1.3 cores, while 32 clients looped
heavy queries (`storm.py --nodes 1 --queriers 32 --bench '--signals logs --scale 0.7'`). It had bought little: **0.2.0 let queries
starve these writes.** A niceness of 5 against 2 is a ratio of only two to one, and a flush is mostly one thread. Earlier storms had
used writes that needed under half the CPU, which pass even with queries level with the gateway.

| | Lines stored a second | Senders behind | Queries' cores |
| --- | --- | --- | --- |
| 0.2.0 | 152,000 | 23 s | 0.68 |
| Queries at 2, no governor | 144,000 | 28 s | 0.77 |
| Queries at 2, with the governor (three runs) | 173,000 to 176,000 | 0.3 to 0.4 s | 0.57 to 0.63 |
| Every thread at 0, with the governor (two runs) | 174,000 and 176,000 | 0.3 and 4.1 s | 0.50 and 0.61 |

In these runs a flush counted as late only when the next was due. All their retries were for flushes, so it now counts from halfway.
At 200,000 lines a second and more, which need over three quarters of the cores, writes fell behind with the governor too: queries keep
their eighth, and the same writes cost more CPU beside them.

## Options

| Option | Verdict |
| --- | --- |
| A higher niceness | Protects writes better, and starves queries worse. |
| Changing it with the load | A thread without privileges can lower its priority but never raise it. |
| Two runtimes, with long queries moved to the nicer | Not built. Other programs would still starve long queries, and many short ones would still starve writes. |
| A gate at the engines' yield points | Not built. Much of the work is in small tasks that never yield, and compactions share that code. |
| A probe task to time the write runtimes' queues | Not built. The gateway's queue is a semaphore in front of its runtime, so a probe would pass it. |
| A governor that rests query threads between two polls | Chosen. It needs nothing from the engines, and a resting thread holds no lock. |

Two things were wrong in the first governor, which gained nothing (163,000 lines a second against 155,000, of 275,000 offered).

- It forgot a wait within 170 ms. Refusals make senders back off, and in each lull the queries took the cores back.
- It watched only queues. The first thing to fall behind is the flush, which waits in no queue.

A write can also wait for a lock or for the store while cores are idle, and slowing dashboards then would help nobody. So a thread is
charged only for as long as it competes, which Linux shows as time on the run queue. Raising the cap on a thread's debt from 0.4 to 2 s
changed nothing: over 80% of the queries' CPU came in stretches of under 150 ms.

The final code was then run against 0.2.0 on a quiet machine, three times in turn. 0.2.0 starved the same writes
in only one run of three there, and in all three at 225,000 lines a second. Beside busy loops, time-outs fell from 39, 58 and 0 of about
3,000 reads to 1, 1 and 5, and with TLS and split roles from 38, 69 and 24 to 1, 0 and 0. The price is that a resting thread rests for
dashboards too, whose median in the storm rose from about 0.1 s to between 0.2 and 1.2 s, and once to 15 s. Charging the rest to the
queries that used the CPU would need an account for each query, across the tasks that it spawns, and is the next thing to try.

**Chosen:** no niceness, and the governor. The small ranks among the write runtimes went too. They were never measured to help, and each
gave CPU to the neighbours. The incident on separate machines has not been run again since.

[One order](one-order.md) has since replaced the governor, and niceness [is back](write-priority.md) where a node has no busier neighbours.
