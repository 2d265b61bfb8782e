# No flush or compaction while a cheap query waits

**Problem.** In the surge at full size, queries needed about 10 cores and got 4.9, while flushes and compactions took 4.0. On the fullest writer, flushes had 0.65 cores and queries 0.67.
Flushes stood before queries in the order. A `Deferral` was to reverse that for 15 s, but it only withheld a higher priority in the kernel. Compactions had a floor of a quarter of a thread, and so a
[second rule](compaction-in-calm-minutes.md) guessed from idle time whether one should begin. A job that had begun was never held back.

**The limit.** Nobody waits for a flush until its table has three flushes' worth, so for the 10 to 30 s of a surge it needs no core at all.

## The rule

Cheap queries go before flushes. While one waits for a core, a job of flushing or compaction rests a hundred times as long as its last poll took. A job stops resting, and shares its class's floor as before, if:

- queries have waited for 30 s in its life; or
- other work waits for one of its tasks.

A flush that is late by its bytes or by memory goes on as a takeover, as it did. The deferral, the guess and the delay of compactions are gone.

## Options

| Option | Verdict |
| --- | --- |
| No poll at all until a job is overdue | Not built. The task that finds a flush late is in the same class, and so are those that commit a manifest under a lock that a handoff needs |
| A much smaller floor for the class | Not built. Those small tasks would queue behind the large ones: about 400 ms for each step, with six jobs and a floor of a 32nd. A deletion would take eight times as long in a flood that lasts |
| A further class for the small tasks | Not built. Each of some thirty callers would have to say which it is, and a wrong word would show only in a flood |
| Overdue by age | Not built. A compaction that began a minute before the surge would be overdue at once |
| **A rest in proportion to the last poll, and overdue by the queries' waiting** | Built. A poll of 20 µs rests for 2 ms, so small tasks pass without being named |

The flush of lines encodes its blocks in tasks of their own, which stay in the first account when the flush turns late. Loading a table starts tasks that a reader may join. That is why waiting for a task makes its job overdue.

Tasks that live as long as the node become overdue some day, and stay so. None computes much, but for packing and the seeding of an epoch, which never rest. Seeding did at first. But its pace makes up for no delay, so a surge could make seeds late for the cutover, whose writes would pay. That was read from the code, and not measured.
Following a log is in the class of takeovers, since fresh reads wait for it. A standby's loading waits out the surge like a flush. On the link to the store, flushes and loads still go before queries.

## Figures

Two nodes of four cores had 1,100 queries a second for 10 s, which is about what they can answer (`experiments/idle-cores/saturate.py`, one run each, without optimizing at link time).
With this rule and [wake-ups outside the lock](idle-cores.md), the queries' p50 fell from 594 ms to 177, and their p99 from 8,790 to 693. The writes' p99 was 408 and 416. Flushes had as much CPU as before, but in the gaps between bursts of queries.

Release builds then took turns on a quiet machine, with five nodes of four cores and the scene `surge` at twice the usual writes. The new one also [spreads its threads](idle-cores.md). The queries were far more than fit:

| Before, after | Seed 1, 3,000 queries a second | Seed 2, 2,400 | Seed 3, 1,900 |
| --- | --- | --- | --- |
| Cores of flushes and compactions | 2.4, 0.7 | 1.9, 0.7 | 1.5, 0.7 |
| Cores of cheap queries | 5.2, 6.3 | 5.3, 6.5 | 6.3, 6.9 |
| Answers, in thousands | 18.1, 22.3 | 27.9, 27.3 | 36.5, 31.1 |
| Late queries, % | 82, 76 | 75, 74 | 56, 66 |
| Late writes, % | 14.5, 9.5 | 6.1, 6.9 | 0.06, 1.9 |

**So queries got a tenth to a fifth more cores, and no more of them were answered.** The worst pair's second run also needed 6% more CPU before the surge, and the best pair's first run was already late then.

## The wrong guess: that packing can wait too

Those builds held back the packing of tables along with flushes. But each reader of lines or spans sorts or indexes for itself what is not packed yet, so every second of the surge made queries dearer.
With packing let through, in two pairs of runs on two nodes, searches for traces and ids cost 5 to 20% less, reckoned against the same run's PromQL queries. Packing took about 0.13 cores of each node.
In the one pair whose machine ran at an even speed, the p50 fell from 2,410 ms to 557, and failures from 2,067 to 1,143. Packing now never rests, and has the floor of flushes as it had before. The five nodes were not run again with that.

## Cost

In a flood that lasts, each flush, compaction, step of a deletion and load of a standby ends up to 30 s later. A compaction may now begin on a full node, and holds its memory while it waits.
