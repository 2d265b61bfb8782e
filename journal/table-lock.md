# What a write waited for at its table

## The problem

At full size the mean write waited 500 to 1,100 ms in the stage `table` whenever one owner was late. [A cheaper new series](new-series.md) had hardly shortened the cold start.
The late owners of two runs looked alike. Their six write threads ran on 0.7 to 1.3 cores and waited for 4 to 4.7, at times with half a core idle. On one, the budget's threads ran on 1.3 cores and waited for only 1.55.

There were four causes.

| Cause | Evidence |
| --- | --- |
| **A waiter yielded its core.** A `parking_lot` lock calls `sched_yield` up to seven times before it sleeps | A preloaded library timed the calls. Beside two busy loops, 2,600 yields took 14 s of a 10 s run, or 5 ms each. Half to four fifths of that time was at the table's lock. A thread that yields keeps its turn, and counts as waiting for a core |
| **The lock's holder has one thread's share of the machine** | That was under half a core, by the budget's threads. The hottest range got 1.3M samples a second, at about 270 ns each under the lock |
| **A fresh page costs about 25 µs on those machines,** and 2 here | Clearing pages was a tenth of the cold start's CPU. A new series fills 143 bytes under the table's lock, and 132 under that of its labels' index: 1.7 µs in all, by arithmetic |
| **A new series cost 13 µs, and not 5** | The 5 was of two ranges. With 48, a request's piece had ten pods of four series each, which share few labels. zstd took a fifth |

**The limit.** An owner needs about 1.4 µs for a new series. For one range to use four cores, its turn at the lock must be under a quarter of that. A known sample's must be under 35 ns.

## What was built

| Change | What it gained alone |
| --- | --- |
| Waiters sleep: `budget::Lock`, for tables, turns and `Watched` | With yields turned off, write threads waited 21 to 22 s for a core, and not 31 to 35. **Throughput did not rise** in that test, whose one node was short of cores. Three nodes' time in yields fell from 34 s to 4 |
| Labels are logged as they came, and nobody merges the symbols of joined parts. Heads in a record say only what differs. A replay finds ordinals by runs. A staged sample takes 12 bytes, and not 40 | In the example, the gateway went from 433 and 503 ns to 295 and 444, the owner from 1,790 and 2,310 to 1,670 and 2,150, and the standby's serial step from 451 and 487 to 344 and 397. Records grew from 63 bytes a series to 70 |
| Series are looked up before the lock, in a directory that needs none. A part of only unknown series takes no lock at all | Look-ups were a quarter of a known sample's turn here, and two thirds in the profile at full size |
| A thread touches fresh pages before it takes either lock | Faults under the table's lock fell from 84 and 98 ns a series to 57 and 67. The rest are the record's buffers and growing maps |

The second to fourth rows were timed on shared cores, without link-time optimization. The changes within a row were not timed apart.

## Together

Release builds took turns on a quiet machine of 32 cores, three times. The new one also has [spare blocks](spare-blocks.md), which have since gone, the key by job, and the other changes up to c0258355.
The clusters are those of [`experiments/cold-start`](../experiments/cold-start/README.md), for 10 s, with no audit. They have the old key unless the row says otherwise.

| | 9011a1da | New |
| --- | --- | --- |
| Two ranges take 450,000 new series a second each, beside four busy loops: acknowledgment p99, ms | 1,220, 1,540, 778 | 445, 454, 445 |
| The same: request-seconds in `table` | 737, 1,079, 271 | 31, 49, 41 |
| The same: the writers' CPU, s | 24, 24, 22 | 24, 23, 23 |
| Twelve writers of two cores take 10.8M series, with lines and spans: p99, ms | 9,710, 5,890, 5,750 | 5,460, 3,150, 2,920 |
| The same: CPU, s | 278, 219, 214 | 222, 210, 207 |
| With the key by job: p99, ms | | 1,370, 647, 634 |
| With the key by job: CPU, s | | 186, 174, 172 |

So the key saves most of the CPU. The waits fell without it, though not by these changes alone.

The example `new_series` ran on four threads, with each build's default key.

| | 9011a1da | New |
| --- | --- | --- |
| 2.7M new series into one range, s | 2.5, 2.4, 2.4 | 1.8, 2.0, 1.8 |
| Into eight | 1.5, 1.5, 1.6 | 1.0, 0.9, 0.9 |
| A new series on gateway, owner and standby, ns, in one range | 2,950, 2,840, 2,920 | 2,240, 2,360, 2,180 |
| A known sample on those, ns | 309, 318, 284 | 240, 258, 209 |
| A known sample into one range, ns of waiting | 139, 146, 133 | 131, 142, 114 |

**One range is still twice as slow as eight,** so that aim is missed. It takes 1.4M new series a second, where it took 1.1M. Its ceiling for known samples hardly moved on this idle machine.
The likely reason is that waking a thread takes as long as a part's turn. Spinning before the sleep was not tried.

A profile of a new series' turn is flat: admitting 78 ns, the survey 67, staging 56, starting a chain and indexing it 89, counting against the limit 120, and the record 53.

## At full size

One run of 0b9bef3a had the first two changes, the key by job and priority for writes, on other machines. The mean write's time in `table` fell from 540 ms to 22 in the ramp, from 523 to 3 at the peak, and from 634 to 198 in the cold start.
**The cold start's p99 was still 6.9 s,** against 24 before and an aim of 1. Clearing fresh pages took 13% of the machines' busy time then, and zstd 10%.

## Not built

| Option | Why not |
| --- | --- |
| Stripes | [The objections](new-series.md#not-built) stand. With the key by job, the busiest range has twice the mean samples, and not 5.6 times. At the peak that is 0.4M a second, a twentieth of its ceiling here |
| A lock that readers share, for look-ups | They could not overlap a turn, and one reader that lost its core would stop all |
| Huge pages | A GiB's first touch took 0.14 s here, and not 0.55. But the example's owner gained nothing, a host's own faults would stay, and [memory doubled](resident-memory.md) when they were last on |
| Touching a reserve of pages while cores are idle | It would hide the cold start's faults, but every idle node would hold a GiB. It cannot be timed where faults are cheap |
| Sending labels on the first trip | A gateway would have to know which targets are new, and a joiner takes all for new at the worst time |
| No zstd for labels | It costs about 0.7 µs a series on each hop, and saves about half of 70 bytes. On machines whose network runs on their cores, that is about even |

The reserve, and labels without zstd, were [built later](fresh-pages.md).

## Wrong guesses

- **That without yields a node would take more.** They only moved the waiting, where cores were the limit.
- **That looking up once, and not five times, would halve a new series' turn.** It fell by about a sixth.
