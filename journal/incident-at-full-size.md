# The incident at full size, with standbys and credit

**The question for separate machines.** Does the incident of 12 to 48 writers stay inside both gates, now that there are standbys, followers and credit? If not, what gives way first?

One machine of 32 cores cannot say. At the steady load its generator [is already a limit](full-size-on-one-machine.md), so the slow cold start there may be the product's or the machine's.
The peak needs about 70 cores for the nodes alone. The incident has so far run only at an eighth of its size, with 12 nodes and no network.

The smallest cluster that answers it is the one on which df938de was measured: 48 writers of 4 cores, 16 stores of 3 and 8 generators of 8. Eight stores were a bottleneck then, and the busiest generator used 7 cores.

## The first run collapsed

025adb94, seed 101. It had ridden the incident at an eighth of the size with an acknowledgment p99 of 0.7 s. At full size senders were 67 s behind after the cold start, fell behind again in the surge, and never caught up.
From second 566 they gave records up, so the audit could not judge. 173,785 queries failed. **That is far worse than df938de**, although this generator asks harder queries than the one that measured it.

Capacity was not the cause. Between stalls the cluster took 17 to 21M samples a second, where 9M were offered. Each stall was one database that stopped a whole signal, and nearly always one of the four ranges of the hottest metric name, which had 14 times the samples of a light range.

| What stopped it | How it showed | Why an eighth of the size had hidden it |
| --- | --- | --- |
| A backlogged writer applied a message's parts in one task | 0.3 to 0.5M samples a second for 48 s, on nodes that used 1 or 2 of 4 cores | Its nodes had one or two cores |
| A table that was three flushes behind refused writes | No samples in seconds 185 to 203 and 283 to 323, on nodes with 9 GB free | The limit is 384 MiB, which a small range never reaches |
| Owners that were late from load were relieved as slow | 49 cordons, of which one machine was really slow | Its owners were not late |
| Their standbys were promoted before they had loaded | Openings of 25 to 59 s | A small table loads in under a second |
| Tasks of under a millisecond were offered to followers, and a shed task wasted its query's others | 3.1M declined tasks by second 370, and 45 cores of queries | A query had a quarter of the tasks |
| The overviews of all services were too large to be kept as hot selectors | They headed the list of running queries | They fitted |

The benchmark also called 18 answers wrong. All were of times after the first record that a sender had dropped, and its checker took a dropped batch for an acknowledged one. That is matched by time and not by value, since the dropped pods were not logged.

**My wrong guess** was that a scaled-down incident with the same load for each core is the same test. Limits in bytes, the time to load a table and the number of tasks in a query all grow with the range, not with the core. This run should have come before the tuning at an eighth.

**The question for the second run:** with those six mended, is the incident ridden, and what gives way next? None of them shows on one machine, and a smaller cluster has smaller ranges.

## The second run was ridden, and its queries collapsed

Seed 102, with generators of 6 cores from here on. No database stalled, and the cold start had caught up after 24 s. The audit found each of 4.6 billion records once, and no answer was wrong.
But the acknowledgment p99 was 22.5 s, and **309,000 queries failed, 85% of those in the surge.**

| Cause | Evidence |
| --- | --- |
| One of the six mends made it worse. A query that was a second old went behind fresh ones, and was shed after 6 s. Once late on one node, it was late on all | The median query took 12.5 s, which is two such waits |
| Beside three busy write threads, the scheduler allowed one poll for all other classes, and stopped even that most of the time | Three owners gave queries 0.03 to 0.11 cores, with 0.4 to 0.8 idle. Nearly every query needs one of them |
| Added writers got one range each, and the rest only at the cutover | The six old owners logged 20 MB/s each, and the new ones 2 |
| Ranges were dealt mostly by their queries, which followers answer | Owners took 8 to 55 MB/s |
| Machines lost 1.5 to 2.5 of their 4 cores to their hosts for minutes, and the stricter test for slowness now let them be | They refused writes as gateways, and held reads as followers |

I misread a record of the unfinished run, and reported that queries had recovered at second 292. Its last seconds lacked the queries that had not yet failed.

**The questions for the third and fourth runs:** do queries get through now? And is it right that only half of the writers own ranges at the peak? Owners were full while standbys were not, which one machine has never shown. So the fourth run has all of them own.

**The question for the runs of df938de:** is this version better or worse than that one? Its only full run had another generator, with easier queries, so it must ride the same script on the same machines.

**The question for the last runs:** how does the released commit ride the whole incident, with its faults, which no run with all writers owning has reached? And what does the cutover alone cost? So one run has none.

## Every run

Each is a single run. Cells have the acknowledgment p99 in seconds, and the failed queries. The ramp has about 120,000 queries, and the peak 50,000. Runs 3 to 6 shared their machines, and 3 to 5 were stopped at second 320, before the faults and with no audit.

| Run | Build | Cold start | Steady | Ramp | Peak | Outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 025adb94 | 50 | 35 | 194; 35,747 | 277; 14,934 | Never recovered |
| 2 | The six mends | 14 | 0.75 | 29; 83,490 | 6.1; 42,744 | Exact |
| 3 | The second run's five too | 150 | 211 | 78; 76,632 | 43; 40,554 | Spoilt: see below |
| 4 | The same, seed 104 | 21 | 0.65 | 13.5; 48,118 | 1.5; 27,606 | |
| 5 | The same, with all owning | 6.5 | 0.57 | 2.4; 52,180 | 1.1; 26,252 | |
| 6 | df938de, seed 104 | 19 | 1.6 | 43; 107,121 | 2.1; 39,130 | Never recovered after the slow machine. Senders dropped records, 81% of all queries failed, and it was stopped with no audit |
| 7 | 654aba9e, seed 105 | 10 | 0.59 | 1.5; 34,334 | 0.64; 17,002 | Exact. The p99 was 1.03 s, and 36% of all queries failed |
| 8 | The same, with no cutover | | | | | No result: the script that chained the runs did not start the generators, for a reason that I did not find |

In run 3 one node started 1.5 s before the others, and founded the cluster with one range. The first 38 s of Larkspur went to that database, and their backlog lasted for the rest of the run. The manual now says to wait for the wider epoch.

## Decision: all writers own, up to 48

Runs 4 and 5 differ only in that, and in their order. Late writes at the peak fell from 41% to 16%, and the CPU was the same. Queries did not gain.
It costs 30 PUTs and 120 GETs a second at 12 writers, or about $500 a month, and so gives up most of [fewer logs](fewer-logs.md). Staying up comes before the bill.

It may have a second price. When 8 of 24 nodes with no zones froze together, writes waited 5.1 s, against 0.7 s before, once each. Letting the load choose the number of owners was not tried at this size: its threshold of 65% never fires on these machines, where a full node shows 57%.

## What is left

**Queries fail from the cutover on.** In runs 4 and 7 next to none failed in the 15 to 30 s before it, with 48 writers and the full rate of queries, and then 35 to 55% did until the load fell. Writes were still rising then, and run 8 was to separate the two.
The jammed nodes were about ten owners of the hot metrics, and their followers. [The suspects](query-overload.md) are that a declined task splits by range and loses its caches, and that every task still calls the owner of each ended database.

**Twelve writers cannot answer the first 25 s of the surge,** before the others have joined.
