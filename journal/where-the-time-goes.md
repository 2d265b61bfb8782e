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

### The second run: 339b6700

The same seed and flags. A cutover still cut every range anew. **These machines were another kind, with AVX-512, so some of the gain is theirs.** The audit was exact, and no answer was wrong. The acknowledgment p99 was 3.6 s, and 51% of the queries failed.

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 743; 11,100 | 140; 461 | 0 | 22 | 34 | 11 | 11 | 3 | 41 |
| Steady | 384; 855 | 145; 469 | 0 | 17 | 28 | 5 | 10 | 5 | 52 |
| Surge, on 12 | 450; 4,880 | 1,630; 8,550 | 4,648 | 25 | 43 | 9 | 12 | 6 | 30 |
| 36 join | 683; 2,780 | 1,610; 8,250 | 15,613 | 66 | 26 | 8 | 14 | 7 | 45 |
| Ramp and cutover | 667; 5,480 | 1,620; 2,210 | 39,810 | 72 | 30 | 7 | 16 | 6 | 42 |
| Peak | 444; 950 | 1,620; 1,970 | 32,313 | 72 | 31 | 6 | 16 | 5 | 42 |
| One is slow | 585; 1,670 | 1,620; 2,220 | 52,042 | 75 | 33 | 6 | 15 | 3 | 43 |
| One is killed | 711; 1,710 | 1,620; 2,270 | 38,248 | 73 | 33 | 6 | 14 | 4 | 43 |
| One is paused | 530; 1,880 | 1,620; 2,200 | 31,772 | 72 | 32 | 5 | 15 | 4 | 44 |
| The load falls | 379; 581 | 149; 1,320 | 31 | 45 | 19 | 3 | 12 | 3 | 62 |
| 35 leave | 390; 650 | 581; 6,960 | 1,168 | 32 | 21 | 4 | 9 | 3 | 63 |

- **The collapse is gone, and the failures are not.** At the peak 11.6 cores went to answered queries and 1.5 to failed ones, where it had been 2 and 14. But 42% of the time was idle. In both runs these figures lack each task's last poll.
- **The last one was a slower machine.** From the join on it lost 33 to 55% of its time to its host, and kept a range of 7 MB/s to the end. From the slow phase to the pause, 74 to 90% of the late writes waited for it.
- Rules and graphs of the largest metric failed most, and a service's lines and traces by id least. That these too waited for that machine is likely, and not shown.
- Half of the added writers logged after 10 s, 90% after 15, and that machine after 20.

### The third run: 3d18ec37

**The question for the third run.** One machine that lost 43% of its time held a hot range to the end. Now that steal lowers capacity, a standby stands in sooner and a cutover keeps its boundaries, do queries get through, and what is next?

The same seed and flags, on machines with the first run's instruction sets. The audit was exact, and no answer was wrong. **The acknowledgment p99 was 32 s, and 51% of the queries failed.** The nodes used 41,500 CPU-seconds, which is seven times the limit above, and no less than before.
Generators were at times a limit from the join on, with an own delay of 167 ms at the peak's p99. [Three faults of admission](admission.md) were mended after this build.

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 13,700; 28,900 | 146; 818 | 0 | 24 | 34 | 14 | 12 | 4 | 36 |
| Steady | 427; 12,900 | 146; 416 | 0 | 22 | 37 | 8 | 13 | 6 | 37 |
| Surge, on 12 | 647; 16,400 | 3,290; 8,460 | 7,178 | 29 | 46 | 14 | 16 | 8 | 16 |
| 36 join | 6,280; 23,000 | 1,720; 9,040 | 21,197 | 84 | 30 | 13 | 16 | 10 | 30 |
| Ramp and cutover | 8,470; 42,000 | 1,660; 6,620 | 44,177 | 95 | 38 | 10 | 18 | 11 | 22 |
| Peak | 2,360; 28,100 | 1,670; 3,790 | 35,890 | 98 | 42 | 9 | 20 | 7 | 21 |
| One is slow | 881; 10,800 | 1,630; 4,040 | 45,875 | 91 | 39 | 8 | 19 | 4 | 29 |
| One is killed | 864; 2,480 | 1,640; 5,290 | 30,687 | 97 | 43 | 9 | 20 | 5 | 23 |
| One is paused | 1,060; 5,740 | 1,660; 3,740 | 26,544 | 93 | 42 | 8 | 20 | 5 | 24 |
| The load falls | 400; 833 | 148; 5,320 | 8 | 66 | 29 | 5 | 15 | 5 | 46 |
| 35 leave | 636; 4,940 | 1,640; 8,250 | 2,876 | 36 | 19 | 4 | 11 | 5 | 61 |

| Seconds until the writers had finished | Half | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Acknowledging in time after the cold start | 15 | 60 | 65 | A slower machine with more work: 19% was stolen and 7% idle, and 95% of the late writes waited for it |
| Logging, after joining | 15 | 15 | 20 | Probably more work: it took a range of 12 MB/s |
| Leaving | 17 | 31 | 39 | Waiting for the 12 that stay. Not traced |

### What stands in the way

1. **One range outgrows its machine, which does much else besides.** In seconds 195 to 225, over 90% of the late writes waited for a node that owned one range of 14 MB/s. It had 0.1 idle cores, while most machines had 0.9.
   Its write threads ran on 1.05 cores and waited for 4.3, and its budget's threads ran on 1.3. So writes have no real priority, and the node stays a gateway and a standby while it is the cluster's limit. A cut begins two minutes after it is asked for, which is the whole ramp.
2. **Queries wait for a few owners.** In each stretch that was looked at, five nodes had 67 to 81% of the wait for room. Rules and graphs of the largest metrics, and broad queries, failed most. Standbys seldom stood in, for a reason that is not known. The key has no job, so splitting a metric multiplies its tasks.
3. **The write threads still take 40 cores or more at the peak,** against 11 when steady. Calls with writes stayed near 40,000 a second, and the tunnel takes a fifth of every machine.
4. **Placement does not settle on these machines.** After the join's 104 handoffs came 72 more by second 315, against 22 in the second run. The likely cause is that steal now lowers capacity, and varies. A moved range loses its kept sums.
5. **Flushes and compactions take as much as queries:** 16 to 26 cores from the peak on.

**Wrong guess:** that the second run's gain would hold on any machines, and that its one robbed machine was what was left.

## The cold start, on the same machines

**The question for a smaller cluster.** The third run's cold start was far worse than the first's. Is that the code or the machines? Twelve writers, eight stores and four generators can run both builds in turn on the same machines.

Each build took the full steady load for 50 s, three times, with no audit. In every run some writer lost 18 to 28% of its time to its host.

| | ac4d8574 | 3d18ec37 |
| --- | --- | --- |
| Seconds 0 to 30: acknowledgment p50, ms | 3,220, 509, 2,630 | 889, 427, 784 |
| The same, p99 | 17,300, 9,740, 14,600 | 12,800, 8,620, 11,000 |
| The same, CPU seconds | 726, 676, 698 | 679, 679, 708 |
| Seconds 35 to 50: p99, ms | 1,810, 882, 1,290 | 529, 1,670, 540 |
| The same, cores | 19.3, 18.7, 20.7 | 16.4, 18.1, 16.9 |

So the new build's cold start is no slower, and the third run's was its machines' or its placement's. But the ranges overlap, and the target is 1 s: a new series that costs 40% less has hardly shortened it.
Only such turns on the same machines can compare builds. The three full runs above differ by their machines too.

## With the defaults

### The fourth run: 9011a1da

**The question for separate machines.** Every run so far asked for a cutover and spared the cluster bursts, resends and read-backs. With the defaults, that harsher load and the three fixes of admission, what gives way, and what do the nodes that queries wait for do with their cores?

Seed 105. The audit found each of 4.6 billion records once, and no answer was wrong. **The acknowledgment p99 was 18 s, and 32% of the queries failed.** The nodes used 42,400 CPU-seconds. The defaults made no cutover: the 48 founding ranges served throughout.

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 7,770; 24,100 | 197; 819 | 0 | 26 | 38 | 15 | 12 | 10 | 25 |
| Steady | 359; 2,570 | 136; 253 | 0 | 18 | 32 | 5 | 12 | 3 | 47 |
| Surge, on 12 | 1,640; 13,300 | 3,330; 8,700 | 7,951 | 28 | 42 | 15 | 16 | 8 | 18 |
| 36 join | 627; 8,360 | 1,480; 9,640 | 12,569 | 80 | 30 | 12 | 17 | 5 | 36 |
| Ramp | 877; 3,800 | 735; 3,090 | 7,113 | 91 | 38 | 9 | 19 | 4 | 30 |
| Peak | 2,070; 21,900 | 778; 8,830 | 12,436 | 96 | 41 | 9 | 18 | 4 | 29 |
| One is slow | 1,040; 18,800 | 1,640; 9,080 | 49,470 | 98 | 42 | 9 | 18 | 6 | 25 |
| One is killed | 691; 5,260 | 1,630; 7,990 | 26,291 | 100 | 45 | 9 | 20 | 5 | 22 |
| One is paused | 771; 4,180 | 1,640; 10,900 | 24,752 | 104 | 46 | 9 | 20 | 5 | 20 |
| The load falls | 459; 1,830 | 176; 2,300 | 259 | 86 | 38 | 7 | 16 | 3 | 35 |
| 35 leave | 424; 1,180 | 1,100; 6,970 | 3,279 | 34 | 23 | 5 | 11 | 3 | 59 |

Half of the founders acknowledged in time after 20 s, and the last after 45. Half of the added writers logged after 10 s, and all after 15. Half of those that left took 9 s, 90% took 17, and the last 27. Why those were last was not traced.

- **In every phase, one or two owners' tables had most of the late writes,** or a large part of them: the first had 15 to 85%.
- **Fresh pages are a seventh of the surge's CPU.** The kernel's `post_alloc_hook` and `init_pages_in_batches` lead its profile, and two fifths of that is on the threads that fill the disk cache.
- **In the surge, queries got 4 cores of 48** while 18% of the time was idle, and 71% of them failed.
- **Queries fail more as the run goes on:** 9% in the ramp, 20% at the peak, and 41 to 52% from the slow machine on. Heavy queries grew from 5 to 15 cores.

### The fifth run: 0b9bef3a

**The question.** With the job in the key, the kernel putting writes first, locks that do not yield, and one message a tick, is the hot owner gone, and what takes its place? None of the four shows on one machine, whose nodes share their cores and have no tunnel.

The same seed and load as the fourth, **on machines with AVX-512, so some of the gain is theirs.** The audit was exact, and no answer was wrong. **The acknowledgment p99 was 1.7 s, and 1.3% of the queries failed.** The nodes used 30,500 CPU-seconds.

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 430; 6,850 | 135; 485 | 0 | 22 | 33 | 12 | 12 | 6 | 37 |
| Steady | 351; 507 | 131; 281 | 0 | 16 | 28 | 5 | 11 | 4 | 52 |
| Surge, on 12 | 439; 1,830 | 2,300; 7,380 | 2,713 | 27 | 44 | 13 | 17 | 5 | 22 |
| 36 join | 327; 1,200 | 159; 3,660 | 162 | 58 | 23 | 8 | 14 | 2 | 54 |
| Ramp | 338; 1,110 | 149; 4,180 | 536 | 63 | 27 | 6 | 14 | 3 | 50 |
| Peak | 328; 478 | 138; 436 | 0 | 69 | 30 | 5 | 14 | 3 | 48 |
| One is slow | 336; 1,800 | 148; 3,700 | 6 | 73 | 32 | 6 | 14 | 3 | 45 |
| One is killed | 334; 617 | 148; 2,990 | 5 | 67 | 30 | 5 | 14 | 4 | 46 |
| One is paused | 339; 2,110 | 163; 2,840 | 328 | 76 | 33 | 6 | 14 | 3 | 42 |
| The load falls | 320; 399 | 132; 230 | 0 | 38 | 17 | 3 | 11 | 2 | 67 |
| 35 leave | 389; 1,110 | 750; 6,670 | 2,397 | 30 | 18 | 4 | 9 | 3 | 66 |

Half of the founders acknowledged in time after 20 s, and the last after 25. The added writers all logged after 10 s. Half of those that left took 8 s, and the last 18.

The peak without a fault is inside both gates, for the first time. What is left comes in episodes, with over two fifths of the time idle around them:

| Seconds | Event | Failed | Worst second's p99: acknowledgments; queries | What they waited for |
| --- | --- | --- | --- | --- |
| 0 to 20 | The cold start | 0 | 10,200; 1,230 | One table, on a machine that lost 19% to its host |
| 150 to 170 | The surge meets 12 writers | 2,875 | 2,110; 8,030 | Cores. Queries got 7, and need 16 |
| 220 to 270 | The ramp | 536 | 2,130; 7,010 | Two owners in turn |
| 330, 420 and 480 | Each fault | 339 | 2,830; 7,190 | One or two nodes each time, probably the standby that took over with cold caches |
| 560 to 600 | 35 leave | 2,397 | 1,470; 8,550 | Three of the 12 that stay, while flushes and compactions took 22 cores |

### The sixth run: 573c6385

**The question.** Lines and spans are now cheaper, compaction waits for spare cores, the disk cache passes the page cache, standbys have their files, and moves need a lasting gain. Do the episodes of the fifth run remain?

The same seed and load, on machines with AVX-512 that lost two to three times as much to their hosts. The audit was exact, and no answer was wrong. **The acknowledgment p99 was 1.4 s, and 1.4% of the queries failed.** The nodes used 26,400 CPU-seconds.

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 517; 4,040 | 185; 1,020 | 0 | 20 | 30 | 12 | 12 | 7 | 40 |
| Steady | 367; 614 | 148; 303 | 0 | 14 | 25 | 5 | 11 | 8 | 50 |
| Surge, on 12 | 490; 4,280 | 1,640; 8,510 | 3,463 | 24 | 40 | 10 | 13 | 10 | 27 |
| 36 join | 480; 2,190 | 222; 6,430 | 877 | 56 | 21 | 8 | 12 | 12 | 46 |
| Ramp | 353; 910 | 149; 487 | 0 | 52 | 22 | 5 | 13 | 11 | 50 |
| Peak | 337; 548 | 145; 372 | 0 | 58 | 25 | 5 | 13 | 6 | 50 |
| One is slow | 357; 1,530 | 152; 2,070 | 0 | 61 | 26 | 5 | 13 | 7 | 49 |
| One is killed | 349; 867 | 164; 5,590 | 1,590 | 61 | 27 | 5 | 13 | 7 | 47 |
| One is paused | 364; 968 | 168; 2,940 | 0 | 64 | 29 | 5 | 13 | 8 | 45 |
| The load falls | 331; 518 | 139; 300 | 0 | 34 | 15 | 3 | 12 | 7 | 63 |
| 35 leave | 365; 593 | 227; 3,640 | 501 | 27 | 18 | 4 | 9 | 6 | 63 |

Half of the founders acknowledged in time after 25 s, and the last, which lost a third of its time, after 50. The added writers all logged after 15 s, and those that left had gone after 11.

The ramp's failures are gone, and four fifths of the departure's. In the surge, one node had nine tenths of the wait for room, and after the kill one had as much. Both were full, and their standbys refused thousands of tasks a second, since tasks that only waited counted as load.

### The seventh run: cef013e3

**The question.** Standbys now take tasks unless they are truly full, flushes give way to a surge, a missed tick gets another slot, and relief is less eager. Do the surge and a failover still fail queries, on data that nothing was tuned to?

Seed 106, on machines with AVX-512 that lost 8 to 13% of their time to their hosts, and some 60%. The audit was exact, and no answer was wrong. **The acknowledgment p99 was 1.5 s, and 2.4% of the queries failed, which is worse than before.**
The nodes used 31,900 CPU-seconds, against the limit of 5,700. The same writes took a quarter more CPU than in the sixth run, which suggests slower machines. So this run shows no gain from those changes, and cannot show a loss either.

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 697; 9,600 | 159; 679 | 0 | 23 | 35 | 13 | 12 | 11 | 29 |
| Steady | 399; 682 | 148; 321 | 0 | 17 | 30 | 6 | 11 | 12 | 41 |
| Surge, on 12 | 527; 4,040 | 2,320; 8,850 | 3,994 | 27 | 46 | 10 | 13 | 12 | 19 |
| 36 join | 413; 1,890 | 215; 8,800 | 2,418 | 65 | 26 | 9 | 13 | 11 | 41 |
| Ramp | 369; 792 | 165; 1,170 | 0 | 64 | 28 | 6 | 13 | 11 | 42 |
| Peak | 384; 742 | 167; 1,590 | 0 | 75 | 33 | 6 | 14 | 10 | 37 |
| One is slow | 373; 805 | 175; 2,840 | 187 | 73 | 33 | 6 | 14 | 8 | 40 |
| One is killed | 366; 691 | 178; 5,290 | 1,293 | 72 | 33 | 6 | 14 | 8 | 39 |
| One is paused | 410; 1,210 | 183; 5,120 | 1,859 | 79 | 36 | 6 | 13 | 8 | 36 |
| The load falls | 445; 935 | 175; 1,620 | 13 | 47 | 21 | 4 | 12 | 13 | 51 |
| 35 leave | 421; 845 | 331; 7,920 | 1,380 | 28 | 19 | 4 | 9 | 13 | 55 |

| Seconds until the writers had finished | Half | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Acknowledging in time after the cold start | 25 | 35 | 50 | A slower machine: 49% was stolen, and 75% of the late writes waited for it |
| Logging, after joining | 10 | 15 | 15 | No tail at this resolution |
| Leaving | 7 | 11 | 12 | Probably a slower machine: 51% was stolen |

### The eighth run: 7aa16a54, with a cutover

**The question.** No cutover has run at full size since the job went into the key. Does `treering scale 96` in the ramp make writes or queries dearer, and by how much? On one machine the 48 nodes share their cores, so a cutover's calls show but its waits do not.

Seed 107 and `--ranges 96`, on machines without AVX-512 that lost only 2% to their hosts. The audit was exact, and no answer was wrong. **The acknowledgment p99 was 1.3 s, and 1.8% of the queries failed.**

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 416; 9,390 | 138; 262 | 0 | 23 | 33 | 15 | 14 | 3 | 35 |
| Steady | 347; 492 | 132; 235 | 0 | 16 | 27 | 6 | 12 | 2 | 52 |
| Surge, on 12 | 453; 4,450 | 2,180; 8,640 | 3,983 | 29 | 46 | 14 | 17 | 4 | 19 |
| 36 join | 339; 1,820 | 182; 5,980 | 469 | 68 | 25 | 11 | 16 | 2 | 46 |
| Ramp | 333; 788 | 152; 4,760 | 1,034 | 71 | 30 | 7 | 18 | 2 | 43 |
| Peak | 325; 466 | 142; 1,040 | 0 | 70 | 30 | 6 | 18 | 2 | 44 |
| One is slow | 335; 688 | 152; 4,940 | 492 | 80 | 35 | 6 | 17 | 2 | 40 |
| One is killed | 340; 870 | 149; 5,180 | 964 | 72 | 33 | 6 | 16 | 1 | 45 |
| One is paused | 339; 842 | 153; 5,850 | 201 | 75 | 34 | 6 | 16 | 2 | 42 |
| The load falls | 319; 427 | 134; 243 | 0 | 45 | 20 | 4 | 13 | 1 | 62 |
| 35 leave | 377; 721 | 274; 10,900 | 1,156 | 32 | 19 | 4 | 10 | 3 | 64 |

Every founder acknowledged in time after 20 s, and every added writer logged after 10. Half of those that left took 10 s, 90% took 15, and the last 18.

- **The cutover, at about second 220, failed 1,034 queries in 20 s,** and then none. Tasks did not multiply: 12,700 a second at the peak, against 12,300 in the seventh run. But calls for reads and for changes rose from almost none to 14,500 a second, until the ended databases slept at second 350. So a query made about 1.8 times the calls meanwhile, for the same CPU.
- **The cold start is not a robbed machine's.** Its p99 was 9.4 s with no such machine. A third of the phase was idle, which first suggested a wait. Second by second, the founders were full for 12 s, with 1.0 to 1.4 of their 4 cores in the kernel.

### The ninth run

**The question.** A surge of queries is now queued, a taker rehearses a database's queries before its handoff, and series take less memory. Do the surge, the join and the departure still fail queries? And does `--memory-reserve` shorten the cold start? Fresh pages are dear only on these machines.

The eighth run's seed and cutover, on 6c9f104a with [rehearsals](rehearsed-handoffs.md), [standbys by load](paired-by-load.md) and `--memory-reserve 2GiB`. The machines had AVX-512, but lost 7 to 15% of their time to their hosts, and several writers and stores over half.
The audit was exact, and no answer was wrong. **The acknowledgment p99 was 21 s, and 6.2% of the queries failed: the worst run since the fourth.**

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 611; 9,390 | 153; 380 | 0 | 21 | 33 | 12 | 12 | 14 | 30 |
| Steady | 399; 718 | 143; 316 | 0 | 18 | 31 | 7 | 11 | 11 | 39 |
| Surge, on 12 | 962; 5,430 | 5,630; 20,100 | 2,252 | 27 | 49 | 8 | 15 | 7 | 20 |
| 36 join | 783; 6,650 | 448; 20,100 | 3,685 | 75 | 28 | 12 | 13 | 15 | 31 |
| Ramp | 748; 9,880 | 229; 5,330 | 2,941 | 78 | 34 | 8 | 14 | 14 | 31 |
| Peak | 489; 1,150 | 204; 3,740 | 513 | 79 | 35 | 7 | 14 | 14 | 31 |
| One is slow | 488; 1,490 | 209; 10,600 | 2,531 | 86 | 39 | 7 | 15 | 11 | 29 |
| One is killed | 8,070; 25,100 | 392; 20,100 | 10,790 | 86 | 40 | 6 | 15 | 11 | 29 |
| One is paused | 438; 1,370 | 195; 6,630 | 3,837 | 89 | 41 | 6 | 14 | 9 | 30 |
| The load falls | 382; 630 | 146; 398 | 0 | 56 | 25 | 5 | 13 | 9 | 47 |
| 35 leave | 464; 1,550 | 544; 20,100 | 2,036 | 35 | 20 | 4 | 10 | 10 | 57 |

- **The kill stopped most writes for 20 s, though the standby had opened both databases in 0.5 s.** GETs then rose from 800 a second to between 2,000 and 6,400, probably as new standbys copied files. One store's machine lost 50 to 65% of its time and was full, and uploads took up to 1 s.
  Two writers were cordoned for slow probes, one of them on a quiet machine, which moved more databases. Late writes waited for the store and the tick, and then for the backlog. So a failover's copies can swamp a weak store, and nothing makes them give way to the log.
- **The reserve did not shorten the cold start:** 9.4 s again, with 12% in the kernel against 12 to 15. But four fifths of its late writes waited for one machine that lost a third to a half of its time, so a gain would be hidden.
- **Queueing moved failures from the surge to the join,** and the slowest answers now take 20 s. Machines this different cannot say whether it helps.

### The last runs

**The question.** Is a surge better queued or refused, on the same machines? And does the final code meet the gates, once with the defaults and once with a cutover, on new seeds?

Four runs followed each other on one set of machines with AVX-512, which lost 7 to 12% of their time to their hosts. Only the first met pages that had never been touched. Every audit was exact, and no answer was wrong. **No run met either gate.**

| Run | Acknowledgment p99 | Queries failed | Failed or over 1 s | Query p99 | Cores at the peak | CPU-seconds, against a limit of 5,700 |
| --- | --- | --- | --- | --- | --- | --- |
| Tenth: edfabaa5, which queues. Seed 108 | 2.2 s | 0.4% | 8.8% | 13.5 s | 76 | 31,281 |
| Eleventh: the same, but it [refuses](../experiments/refused-surge) | 1.2 s | 1.2% | 5.9% | 4.2 s | 72 | 30,275 |
| Twelfth: 5d3cbce2, with the mended order. Seed 108 | 22.1 s | 2.0% | 12.8% | 11.8 s | 74 | 33,257 |
| Thirteenth: 5d3cbce2. Seed 109, and `--ranges 96` | 1.8 s | 1.2% | 13.7% | 19.0 s | 74 | 34,718 |

| Failed queries | Surge | Join | Ramp to pause | Departure |
| --- | --- | --- | --- | --- |
| Refusing | 3,227 | 675 | 1,238 | 389 |
| Queueing | 807 | 1,017 | 0 | 159 |
| Queueing, and [new queries pass a backlog at every worker](working-off-a-surge.md#a-short-overload-of-dear-queries) | 1,026 | 0 | 8,006, as the store gave way | 0 |

**The queue was kept.** Outside the store's stall, it fails a quarter to a half as many. It costs a p99 three times as long, and more answers that are late. Each figure is of one run, and the machines' steal moved between them.

The twelfth run:

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 439; 6,090 | 157; 419 | 0 | 20 | 34 | 7 | 12 | 10 | 37 |
| Steady | 408; 772 | 154; 399 | 0 | 17 | 30 | 6 | 11 | 10 | 42 |
| Surge, on 12 | 512; 3,160 | 1,640; 20,100 | 1,026 | 27 | 46 | 10 | 14 | 10 | 20 |
| 36 join | 399; 2,480 | 194; 14,700 | 0 | 61 | 26 | 7 | 14 | 12 | 42 |
| Ramp | 367; 875 | 160; 2,780 | 0 | 62 | 27 | 6 | 14 | 10 | 43 |
| Peak | 392; 1,380 | 179; 2,300 | 0 | 74 | 33 | 6 | 14 | 10 | 37 |
| One is slow | 447; 1,750 | 181; 5,040 | 0 | 76 | 33 | 6 | 14 | 10 | 37 |
| One is killed | 8,750; 27,300 | 285; 13,500 | 4,837 | 90 | 41 | 8 | 15 | 8 | 28 |
| One is paused | 488; 5,360 | 190; 7,120 | 3,169 | 85 | 40 | 6 | 15 | 8 | 31 |
| The load falls | 372; 768 | 149; 675 | 0 | 46 | 20 | 4 | 12 | 12 | 52 |
| 35 leave | 409; 681 | 232; 7,470 | 0 | 30 | 21 | 4 | 9 | 12 | 54 |

Half of the founders acknowledged in time after 20 s, 90% after 25 and the last after 30. For the added writers' first slots those were 10, 15 and 15 s, and for the departure 6, 9 and 12.

**One slow sixteenth of the store stops all writes.** The ninth run's stall came again, and this time it began at second 405, before the kill. Late writes waited for the store and the tick, at many owners alike, and uploads took up to 2 s.
In both runs one store's machine was losing 55 to 70% of its time, and was at most a fifth idle. In the tenth and eleventh, the busiest store was always 31% idle or more. Every log's slots go to all 16 machines, a log acknowledges in order, and a request needs every log.
GETs then rose to 5,000 a second, so that machine had to send three times as much, and the backlog took a minute. **Wrong guess:** that the kill's copies of files began it. Which GETs those are was not counted.
The five runs before did not have this, and their stores' figures are gone, so a part of the latest changes, such as [changing standbys](paired-by-load.md), is not ruled out.

The thirteenth run, with a cutover in the ramp:

| Phase | Acknowledgments | Queries | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 452; 6,710 | 136; 263 | 0 | 19 | 32 | 7 | 12 | 11 | 38 |
| Steady | 416; 705 | 144; 339 | 0 | 18 | 31 | 6 | 11 | 11 | 41 |
| Surge, on 12 | 519; 4,620 | 9,160; 20,100 | 2,337 | 27 | 47 | 10 | 14 | 9 | 20 |
| 36 join | 527; 2,860 | 330; 20,100 | 923 | 67 | 28 | 7 | 14 | 14 | 37 |
| Ramp | 461; 1,430 | 187; 14,000 | 161 | 73 | 31 | 7 | 14 | 13 | 35 |
| Peak | 413; 1,040 | 177; 2,150 | 0 | 74 | 33 | 6 | 14 | 10 | 37 |
| One is slow | 414; 1,080 | 198; 6,070 | 3 | 85 | 38 | 6 | 15 | 9 | 31 |
| One is killed | 382; 714 | 169; 3,320 | 0 | 80 | 36 | 6 | 14 | 10 | 34 |
| One is paused | 446; 1,400 | 175; 14,000 | 395 | 82 | 38 | 6 | 15 | 8 | 33 |
| The load falls | 373; 957 | 148; 2,130 | 12 | 54 | 23 | 4 | 13 | 10 | 50 |
| 35 leave | 507; 1,270 | 610; 20,100 | 1,630 | 33 | 22 | 4 | 9 | 9 | 55 |

Its store held. Half of the founders acknowledged in time after 20 s, 90% after 25 and the last after 30. For the added writers those were 10, 10 and 20 s, and for the departure 9, 15 and 17.
All calls between nodes, writes' included, rose from 47,000 a second to 60,000 after the cutover, and were back at 48,000 by the peak. The surge and the departure failed far more queries than with seed 108, which was not traced. So the queue's gain is shown on one seed only.

### What stands in the way

1. **The surge on 12 writers.** The mix needs 13 to 17 cores, and gets about 5 until the joiners own ranges, 10 to 20 s later. A fifth of the time is idle meanwhile, and flushes take 4 cores. A queue makes no capacity, so the query p99 is this phase's.
2. **A slow part of the store,** as above. Nothing makes other requests give way to the log's, or sends a slot round a slow machine.
3. **A failover doubles one node's work, with cold results.** With the queue and a sound store it fails up to 400 queries, and their p99 is 2 to 14 s in each fault's phase.
4. **Acknowledgments have no slack.** Even the steady p99 was 492 ms with 2% stolen, and 0.7 to 1.7 s with 9 to 12%. [A patch](stolen-time.md) halves the late writes of some such cases on one machine.
5. **The cold start** has a p99 of 4 to 10 s, and 6 s even on pages that the host had already backed.
6. **The CPU is over five times the limit.** The profiles of [writes](fresh-pages.md) and [reads](cost-of-reads.md) are flat, and the last changes to them saved no CPU that a whole run can show.

## After 0.6.0: the tail

### The founders alone: 5a869546

**The question for separate machines.** In the surge, a fifth to a third of the founders' time is idle while queries wait. On one machine, [a scene](../docs/benchmark.md#short-scenes) leaves only a tenth idle. Is that the tunnel, the steal, or nodes of four cores, and what do their threads wait for?
The smallest cluster that answers it plays the first 170 s: 12 writers of 4 cores, 6 stores of 3 and 5 generators of 6.

Seed 201, on machines with AVX-512. The audit was exact, and no answer was wrong or failed.

| Phase | Acknowledgments | Late writes | Queries | Late queries | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 412; 7,690 | 39% | 134; 246 | Under 1% | 20 | 31 | 10 | 11 | 4 | 43 |
| Steady | 360; 578 | 3.2% | 137; 278 | Under 1% | 15 | 26 | 4 | 9 | 6 | 55 |
| Surge, on 12 | 385; 733 | 9.7% | 657; 11,400 | 35% | 25 | 44 | 8 | 14 | 5 | 29 |

- **The idle cores are mostly on other nodes.** Two founders had 83% of the wait for room, while three had 1.4 to 1.8 cores idle. Queries got 7 cores, and flushes 3.5.
- **The rest is not the steal.** The fullest founder lost 7%. With 720 waiters it gave queries 0.73 cores and flushes 0.5, and left 0.67 idle, while its budget's threads waited 3.2 for the kernel.
- **A late write of the steady phase has missed a tick:** it waited 222 ms for one, against 87 for the mean write. One machine, which lost 13%, had half of them.
- **The cold start is 11 s in which every write is late.** That is 0.65% of a whole incident's writes, so two thirds of what the gate allows.

### The first full run with the new coordination

**The question for separate machines.** Admission is indexed, flushes rest while queries wait, both holders answer, a slow owner swaps with its standby, and a missed tick gets a slot. Each was judged in a scene of seven nodes, with steal replayed by signals.
Do they hold with 48 writers, a tunnel and true steal, and what do the late requests wait for then? That takes the whole incident's 72 machines.

Seed 202 and `--ranges 96`, on machines with AVX-512. The build had the first rule for swaps, which lent everything from 15% of steal on. The audit found each of 4.6 billion records once, and no answer was wrong.
**Writes were no better than in any run of 0.6.0.** The nodes used 35,800 CPU-seconds, against the limit of 5,700. A generator was a limit in the surge.

| Phase | Acknowledgments | Late writes, % | Queries | Late queries, % | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 410; 10,600 | 34.9 | 146; 607 | Up to 1 | 0 | 21 | 32 | 11 | 13 | 4 | 39 |
| Steady | 350; 557 | 2.2 | 143; 352 | Up to 1 | 0 | 17 | 29 | 6 | 11 | 5 | 49 |
| Surge, on 12 | 675; 19,200 | 67.0 | 5,960; 20,100 | 65.5 | 2,168 | 29 | 44 | 16 | 15 | 7 | 18 |
| 36 join | 352; 8,330 | 25.9 | 235; 14,700 | 20.7 | 44 | 79 | 30 | 11 | 17 | 6 | 37 |
| Ramp and cutover | 340; 2,520 | 12.8 | 176; 2,000 | 2.7 | 0 | 77 | 32 | 7 | 15 | 4 | 41 |
| Peak | 346; 1,020 | 9.2 | 180; 1,030 | 1.1 | 0 | 79 | 34 | 7 | 15 | 5 | 40 |
| One is slow | 350; 833 | 7.8 | 181; 1,430 | 2.7 | 0 | 86 | 38 | 7 | 16 | 4 | 35 |
| One is killed | 340; 618 | 2.8 | 161; 705 | Up to 1 | 0 | 81 | 37 | 6 | 15 | 3 | 39 |
| One is paused | 338; 854 | 2.5 | 168; 1,430 | 1.8 | 0 | 83 | 37 | 6 | 15 | 2 | 39 |
| The load falls | 326; 458 | 0.4 | 146; 431 | Up to 1 | 0 | 49 | 21 | 4 | 12 | 2 | 61 |
| 35 leave | 370; 724 | 8.5 | 266; 14,500 | 14.1 | 75 | 34 | 22 | 4 | 11 | 2 | 61 |
| **All** | 344; 2,970 | 8.7 | 176; 12,400 | 5.1 | 2,287 | 60 |  |  |  |  |  |

| Seconds until the writers had finished | Half | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Acknowledging in time after the cold start | 25 | 65 | 235 | A slower machine, which was cordoned twice for steal |
| Logging, after joining | 10 | 10 | 15 | No tail at this resolution |
| Leaving | 8 | 13 | 15 | Waiting for the 12 that stay, which took in 400 MB/s of reads |

- **The swaps did the worst harm.** One founder lent all of its databases at 17% of steal in the cold start, and at 18% a second before the surge. Its standby then logged 20 MB/s where the others logged half of that, had no idle time, and gave nothing back.
  It had three quarters of the surge's late writes, and probably most of its failed queries. The same happened at the peak, at second 314. **Wrong guess:** that a warm standby is always a better owner than a robbed one. The scene's nodes had room for twice their load, and these do not.
- **A late write now waits for a table, and not for a tick:** 180 to 840 ms against 14 to 38, from the join to the pause.
- **A fault no longer makes queries late for long.** The kill's phase had a query p99 of 0.7 s and the pause's 1.4, where 0.6.0's runs had 3 to 14.
- **The cutover made 10 s of writes late,** at one slower machine with a hot range. A third of its time was stolen or in the tunnel, and all 48 logs meanwhile stored three times their slots, since a guard against extra slots in an overload had been dropped.
- The founders' run above had no bursts of new pods, so its surge is milder than this one.

### By turns against 0.6.0

**The question for separate machines.** With a swap that weighs the standby's load, is the whole incident better than on 0.6.0, in late writes, late and failed queries, CPU and memory? Only turns on the same 72 machines can say.

Seed 203 and `--ranges 96`, one run each, with 0.6.0 first, so only it met pages that had never been touched. The new build has swaps from 25% of steal that need room at the standby, and gives followers one task in 16. It lacks four later fixes: two of swaps' false alarms and refused connections, and two of histograms' siblings.
Both audits were exact, and no answer was wrong. **Neither gate is met. Queries gained, and late writes doubled.**

| | 0.6.0 | New | Limit or goal |
| --- | --- | --- | --- |
| Late writes; their p99 | 5.1%; 1.1 s | **10.1%; 2.2 s** | 1%; 0.5 s |
| Late queries; their p99 | 5.6%; 9.2 s | 4.4%; 6.4 s | 1%; 1 s |
| Failed queries | 747 | 243 | 0 |
| CPU-seconds | 28,000 | 30,700 | 5,700 |
| Steady: cores; GiB; PUTs and GETs a second | 14.5; 49; 79 and 168 | 14.7; 49; 73 and 133 | |
| The peak: cores; GiB | 61; 185 | 66; 211 | |
| Writers' windows of 10 s with 25% stolen; with 40% | 166; 83 | 206; 71 | |
| Planned moves; swaps of a pair | 177; 0 | 146; about 180 | |

0.6.0:

| Phase | Acknowledgments | Late writes, % | Queries | Late queries, % | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 377; 2,640 | 25.2 | 133; 267 | Up to 1 | 0 | 18 | 27 | 10 | 11 | 6 | 46 |
| Steady | 356; 602 | 3.1 | 134; 257 | Up to 1 | 0 | 14 | 25 | 5 | 10 | 5 | 54 |
| Surge, on 12 | 475; 1,930 | 43.4 | 1,690; 20,100 | 58.2 | 583 | 26 | 43 | 10 | 12 | 9 | 25 |
| 36 join | 358; 2,200 | 19.8 | 189; 11,900 | 17.1 | 0 | 59 | 23 | 9 | 13 | 7 | 49 |
| Ramp and cutover | 338; 957 | 4.9 | 153; 1,140 | 1.1 | 0 | 57 | 25 | 5 | 13 | 6 | 51 |
| Peak | 345; 575 | 3.4 | 189; 2,390 | 2.2 | 0 | 61 | 27 | 5 | 13 | 7 | 47 |
| One is slow | 337; 720 | 4.0 | 152; 4,180 | 4.7 | 0 | 68 | 30 | 5 | 13 | 5 | 46 |
| One is killed | 335; 614 | 1.8 | 148; 956 | Up to 1 | 0 | 63 | 29 | 5 | 13 | 5 | 49 |
| One is paused | 336; 1,050 | 2.8 | 144; 9,460 | 3.9 | 3 | 66 | 30 | 5 | 13 | 4 | 49 |
| The load falls | 330; 482 | 0.6 | 145; 301 | Up to 1 | 0 | 40 | 18 | 3 | 11 | 5 | 63 |
| 35 leave | 370; 622 | 6.4 | 401; 9,330 | 30.1 | 161 | 28 | 18 | 4 | 9 | 3 | 67 |
| **All** | 340; 1,090 | 5.1 | 158; 9,160 | 5.6 | 747 | 47 |  |  |  |  |  |

The new build:

| Phase | Acknowledgments | Late writes, % | Queries | Late queries, % | Failed | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 377; 2,020 | 20.2 | 130; 348 | Up to 1 | 0 | 16 | 28 | 6 | 11 | 3 | 52 |
| Steady | 350; 520 | 1.4 | 135; 270 | Up to 1 | 0 | 15 | 25 | 5 | 10 | 5 | 54 |
| Surge, on 12 | 455; 5,280 | 38.7 | 551; 17,500 | 39.5 | 38 | 28 | 45 | 14 | 15 | 4 | 21 |
| 36 join | 337; 3,530 | 9.4 | 167; 6,930 | 4.9 | 0 | 59 | 24 | 7 | 13 | 6 | 49 |
| Ramp and cutover | 347; 1,140 | 12.5 | 160; 1,100 | 1.3 | 0 | 64 | 27 | 6 | 13 | 7 | 47 |
| Peak | 337; 591 | 3.3 | 151; 577 | Up to 1 | 0 | 66 | 29 | 6 | 13 | 6 | 46 |
| One is slow | 346; 823 | 7.1 | 163; 1,380 | 2.7 | 1 | 71 | 31 | 6 | 13 | 8 | 43 |
| One is killed | 354; 2,660 | 21.1 | 167; 8,390 | 9.1 | 10 | 76 | 35 | 6 | 14 | 6 | 39 |
| One is paused | 347; 1,530 | 11.8 | 182; 2,360 | 3.4 | 0 | 77 | 35 | 6 | 14 | 7 | 39 |
| The load falls | 326; 489 | 0.9 | 140; 543 | Up to 1 | 0 | 42 | 19 | 3 | 11 | 5 | 62 |
| 35 leave | 399; 683 | 13.4 | 380; 20,100 | 22.9 | 194 | 31 | 19 | 4 | 10 | 7 | 60 |
| **All** | 346; 2,190 | 10.1 | 163; 6,410 | 4.4 | 243 | 51 |  |  |  |  |  |

| Seconds until the writers had finished: half, 90%, last | 0.6.0 | New | Why the last was last |
| --- | --- | --- | --- |
| Acknowledging in time after the cold start | 15, 15, 20 | 15, 15, 20 | No tail at this resolution |
| Logging, after joining | 10, 10, 15 | 10, 10, 15 | The same |
| Leaving | 8, 11, 13 | 9, 15, 15 | Not traced |

### What stands in the way of the gates

1. **A badly robbed owner whose standby declines the swap now has no way out for a minute.** Three machines that lost 47 to 68% of their time had most of the late writes in the ramp, the kill's phase and the pause's. One kept logging 6 to 8.5 MB/s from second 410 to 430 with 55 to 62% stolen, and up to 4,500 writes a second waited for it.
   0.6.0's allocator emptied such a machine in 5 to 15 s. Why each standby declined is not logged. **Wrong guess:** that swaps would cover every spell, so that steal could leave the allocator. The first rule lent too much, and this one too little. A writer is half busy, so a whole second share never fits with room to spare.
   Next to try: cordon after seconds where a robbed owner has not swapped, and let several standbys share one owner's databases.
2. **The surge is short of cores.** Queries now get 9.5 cores where they got 6.2, and 38 fail where 583 did. But a fifth of the time is still idle, and two fifths of the queries and of the writes are late, with the first burst of new series.
3. **The departure** has most of the failed queries, and nothing was changed for it.
4. **The cold start** makes a fifth of its writes late, which is half of what the gate allows for the whole run.
5. **Standbys' queries and the ring cost CPU at the peak:** queries took 18 cores where they took 14.5, and following 3.5 where it took 2.

Where no machine is badly robbed, the changes gain: the steady phase has 1.4% late writes for 3.1, the join 9% for 20, and the join's late queries are 5% for 17. One pair of runs, with other spells in each, cannot give each change's share.

### Many tenants, on one machine

`scene.py --schedule surge --node-cores 4 --writes 0.4 --queries 0.5 --bench-flags='--shape wide'` on an idle machine of 32 cores, with release builds by turns on seeds 1 to 3. The nodes were over half idle, and every audit was exact.

| | Before these changes | After |
| --- | --- | --- |
| CPU-seconds | 347, 302, 321 | 336, 330, 331 |
| Peak memory, GiB | 13.1, 13.0, 13.1 | **15.2, 14.9, 15.1** |
| Query p99 in the surge, ms | 240, 228, 233 | **401, 277, 250** |
| Late writes, % | 0.33, 0.13, 0.23 | 0.37, 0.07, 0 |

So this shape takes 15% more memory. That was not traced.
