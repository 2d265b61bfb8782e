# Where the incident's time goes

**The question for separate machines.** Before writes, queries and cutovers are redesigned: at full size, how much of each phase do the writers' machines compute, send or wait, for what, and why are the last ones last?
One machine of 32 cores cannot say, since the peak needs about 95 cores for the nodes alone, and [a smaller incident hides the causes](incident-at-full-size.md#the-first-run-collapsed). The smallest cluster that answers it is that of the earlier runs: 48 writers of 4 cores, 16 stores of 3 and 8 generators of 6.

Each machine ran `scripts/fleet/play.py`, and the tables are from `scripts/fleet/report.py`. The machines are virtual. Their network is a tunnel that runs on their own cores, and their processors differ by up to a factor of two. Every figure is of a single run.

## Before the redesign: ac4d8574

Seed 105, `--gentle`, and `--ranges 96`, whose epoch began in the ramp. The audit found each of 4.6 billion records once, and no answer was wrong. **But 72% of the queries failed, and the acknowledgment p99 was 42 s.**
That is worse than [the earlier runs](incident-at-full-size.md). One run cannot say whether the code or the machines are the cause.

### The limit

The load is on a schedule of 600 s, so the job cannot end sooner. What the hardware bounds is its CPU and each request's time.

| | Measured | Limit | How the limit was counted |
| --- | --- | --- | --- |
| The nodes' CPU | 41,300 s | 2,300 s for writes, and 3,400 s for queries | One thread that only decompresses, hashes, stores and encodes each record once takes about 250 ns a sample, 2,900 a line and 970 a span. Queries are counted at their calm 8 ms, which is no floor |
| An acknowledgment: p50; p99 | 1,280; 42,400 ms | 340; 390 ms | A request waits for the last of 12 logs, each with up to 200 ms until its tick and 20 to 200 ms for its PUT |
| A query: p50; p99 | 1,800; 7,000 ms | 110; 200 ms | One GET of the map proves it fresh |

The writers' machines had 86,400 core-seconds in all.

### By phase

Times are p50 and p99 in ms. The shares are of the least busy 90% of the writers' machines, in percent. No machine waited for its disk.

| Phase | Seconds | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 0 to 30 | 1,050; 13,000 | 138; 522 | 0 | 26 | 40 | 14 | 13 | 2 | 31 |
| Steady | to 148 | 350; 560 | 129; 235 | 0 | 18 | 32 | 6 | 12 | 1 | 49 |
| Surge, on 12 | to 160 | 415; 9,480 | 2,100; 9,110 | 5,068 | 30 | 48 | 13 | 18 | 3 | 18 |
| 36 join | to 196 | 1,380; 9,820 | 1,840; 8,910 | 23,572 | 87 | 32 | 13 | 19 | 6 | 31 |
| Ramp and cutover | to 270 | 2,110; 19,800 | 1,770; 7,850 | 48,054 | 95 | 39 | 10 | 21 | 6 | 24 |
| Peak | to 328 | 660; 9,620 | 1,830; 4,820 | 48,823 | 95 | 41 | 9 | 22 | 7 | 21 |
| One is slow | to 418 | 6,640; 47,300 | 1,910; 7,840 | 74,431 | 92 | 40 | 8 | 20 | 9 | 23 |
| One is killed | to 478 | 21,200; 46,400 | 1,850; 4,890 | 53,879 | 90 | 40 | 7 | 21 | 8 | 24 |
| One is paused | to 530 | 1,810; 30,300 | 1,780; 3,980 | 44,890 | 92 | 41 | 7 | 21 | 6 | 25 |
| The load falls | to 558 | 440; 2,200 | 184; 2,600 | 108 | 87 | 40 | 6 | 17 | 2 | 36 |
| 35 leave | to 600 | 437; 1,350 | 1,270; 6,810 | 2,049 | 34 | 23 | 4 | 12 | 2 | 59 |

From the ramp on, and in the cold start, a generator was at times a limit: its own delay had a p99 of 29 ms at the peak.

| Seconds until the writers had finished | Half | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Acknowledging in time after the cold start | 10 | 30 | 30 | More work: 80% of the late writes waited for one owner, in its table |
| Logging, after joining | 15 | 20 | 30 | Not traced. The joiners' loading took 27 cores |
| Leaving | 9 | 24 | 33 | Waiting for the 12 that stay, which took in 510 MB/s of reads |

### What it says

- **The machines are busy, with the wrong work.** At the peak, of 192 cores: the write threads 42, queries 23, flushes 9, followers 4.5, compactions 4, calls' own threads 10, and the tunnel 42. Only 2 of the queries' cores went to queries that were answered.
- **Growing makes a record dearer.** Three times the load took 4.4 times the write threads' CPU. Calls with writes rose from 3,000 to 39,000 a second, since every gateway calls every owner each tick.
- **The tail is one owner's table.** While writers joined, in the ramp, and after the slow machine and the kill, the mean write waited 590 to 730 ms for a table, against 3 ms when steady. One owner had 28 to 49% of the late writes.
- **Idle cores do not mean spare ones.** At the peak a fifth of the time was idle, while 4.5 threads a machine were waiting for a core.

## After the first changes

**The question for separate machines.** With admission before the fan-out, symbols, one pass for each departure, standing sums and one allocator, does the same incident still collapse, and where does its time go now? Their gains were each measured on a few cores, where neither the tunnel nor 48 gateways show.

**The question for the third run.** One machine that lost 43% of its time held a hot range to the end. Now that steal lowers capacity, a standby stands in sooner and a cutover keeps its boundaries, do queries get through, and what is next?

**The question for a smaller cluster.** The third run's cold start was far worse than the first's. Is that the code or the machines? Twelve writers, four stores and three generators can run both builds in turn on the same machines.
