# Steady Larkspur and the short incident on one quiet machine

**Problem.** Each mechanism had been measured alone, at a small share of the load. These are runs of all of them together, on a machine of 32 cores that did nothing else.
Each cell has one figure for each run. No run met a gate, and every audit that finished was exact. The older versions were not run beside them.

## Steady, at full size

`scripts/bill` sent all of Larkspur for 130 s to 12 nodes of 3 cores and 6 GiB, which shared the machine with the store and the generator. All 18M series were new at once.
The figures leave out the first 50 or 60 s. The generator reported itself a limit in every run, so the machine is too small for a verdict on latency.

| | 21236aee (one more run did not end) | 85e5907f |
| --- | --- | --- |
| Cores | 29, 32 | 20, 15, 15 |
| GiB | 50, 44 | 41, 39, 39 |
| PUTs and LISTs a second | 77, 68 | 41, 38, 39 |
| GETs a second | 834, 1,338 | 390, 125, 108 |
| Acknowledgment p50, s | 5.8, 13.5 | 1.0, 0.39, 0.41 |
| Its p99, s | 48, 107 | 60, 11, 16 |
| Failed queries | 4,834, 3,977 | 27, 0, 0 |

A third of that load on 11 cores collapsed in the same way within 90 s, and its logs and profile showed that **the cures were the load**:

| What fired when every owner was behind | Change |
| --- | --- |
| Owners were cordoned as slow, because the median writer was an idle standby | Owners are judged against owners, and none is cordoned while most are late |
| An epoch was opened at 11 s, which held every series twice. By elimination, the rule for memory did it: one large range was enough | See below |
| A writer that was short of memory flushed every table, 15 a second in the cluster | The largest flush, and only as many as needed |
| Each database of a lagging follower fetched every whole slot for itself | They share the fetch |

The changes were not measured apart. They are not enough: each run of 85e5907f still logged two to five cordons, and senders were still behind after a minute.

**The cutover for memory.** 85e5907f made it wait for 15 minutes. That broke the simulation's test of series that come and go, whose writer would have run out of memory meanwhile.
The wait is gone, and the rule now asks whether the whole writer holds half of its budget. With that rule, 025adb94 had an acknowledgment p99 of 28, 20 and 4.4 s, a query p99 of 2.1, 1.5 and 0.64 s, and no failed query.
It used 14 to 17 cores, 37 to 40 GiB, 36 to 39 PUTs and 101 to 134 GETs a second, and still cordoned three to five healthy owners.

## The short incident

Three nodes of two cores grow to twelve. The script had no cutover when 4bef4bdb ran, so the columns are not the same workload.

| | 4bef4bdb, no cutover | 85e5907f, with one |
| --- | --- | --- |
| Acknowledgment p99, ms | 845, 787 | 726, 758, 649 |
| The same at the peak, with no fault | 485, 502 | 490, 486, 489 |
| Late writes, % | 3.7, 3.1 | 2.7, 2.5, 2.0 |
| Query p99, s | 1.2, 1.2 | 3.3, 3.0, 2.8 |
| The same at the peak, with no fault | 0.25, 0.23 | 0.25, 0.23, 0.23 |
| Failed queries | 0, 0 | 394, 64, 8 |
| Wrong answers | 0, 0 | 0, 0, [1](bugs/one-wrong-dashboard-in-a-surge.md) |
| Cores before the surge; at the peak | 1.2, 1.0; 5.4, 5.8 | 2.1, 1.6, 1.9; 6.5, 6.2, 6.1 |

**Queries during the faults got worse,** from 1.3 to 1.9 s to 2.1 to 4.6 s. Both the cutover and the code did that. With no cutover, two runs of 025adb94 had acknowledgments at 757 and 705 ms, queries at 1.8 and 1.9 s, and 3 and 0 failures.
The kill and the pause were level with 4bef4bdb, but beside the slow machine the query p99 was 4.3 s twice, against 1.4 and 1.8.

On 6 to 24 nodes of one core, 4bef4bdb had acknowledgments at 1,690 and 1,070 ms, queries at 5.1 and 2.9 s, 150 and 37 failures, and 9.3 and 8.2 cores at the peak.
In a third run of each of its sizes, the cores waited 1,200 and 2,400 s for their host, and both collapsed. One had writes of 53 s, and the other did not finish its audit.

## Wrong guess

I took the short incident for the hardest run, since it has the faults. But it starts with an eighth of the series and a machine to spare, so it never showed a cluster in which everybody is behind.
