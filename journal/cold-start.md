# A cold start, and a writer that is behind

**Problem.** On twelve separate machines of four cores, 025adb94 took Larkspur's 18M new series at 0.3 to 0.5M a second, while its nodes used one or two cores. Senders fell 67 s behind, where with df938de they had fallen 15.
The target is to have caught up in 10 s.

## How it was found

Twelve nodes of one core showed only that owners were short of CPU, and a profile with no peak. So a third of Larkspur went to two owners and two standbys of three pinned cores each, which is each node's real share and size.
There the owners used 1.4 cores, second after second, while parts waited over a second for their tables.

**A message's parts shared one task.** They waited side by side for [turns](credit.md), so all three turns went to that task, which can run on one core. The others' turns were held and not used. Any writer with a queue thus had one core,
also in a ramp and after a failover. Neither the simulation nor a node of one core can show that, and nearly all runs had been of those.

Now each part gets a task of its own if no turn is free as its message arrives.

| Option, not built | Why not |
| --- | --- |
| Always a task for each part | An owner gets over 10,000 parts a second, and each would wake another thread |
| A message takes one turn at a time | A quiet tenant's part would wait behind a storm's in the same message |

## The labels of a new series

A fifth of an owner's and a follower's CPU went into finding each label in the table's index. A look-up missed the cache three times, one after another, and more at each collision. Comparing with the series before had been meant to
avoid that, but a part has less than one series of each pod. Now the labels of 16 series are looked up in passes that prefetch, and the index has four bits of each hash.

| µs of CPU a new series, on two nodes of one core, three runs each in turn | Write threads | Standby |
| --- | --- | --- |
| 025adb94 | 10.4, 9.9, 9.6 | 3.0, 3.2, 3.0 |
| With that | 8.8, 8.6, 8.6 | 2.5, 2.5, 2.5 |

## Together

| A third of Larkspur, as above | Owners' cores at first | Caught up at | Most behind |
| --- | --- | --- | --- |
| 025adb94 | 1.4 | Not by 35 s | 27 s |
| Both changes, and a tick of 200 ms | 2.4 to 2.9 | 15 s | 14 s |

**The target is missed.** By subtraction an owner now spends about 7 µs on a new series, which is 22 CPU-seconds for its 3M, and has 1.8 cores beside its usual work. So three cores need 12 s. What is left has no peak: zstd is a sixth, the index an eighth, and the first flush a tenth.

An owner that is behind decodes none of its own requests, since begun work goes first. They wait 4 s, get a 503 and go elsewhere. So some sender is behind by nearly the whole time. That was left, since it moves decoding to the standbys.

## Wrong guesses

Credit, memory, the second trip and the lock that tables share for a tenant's limit. Credit had kept the owners' queues full all along.

## Late flushes

In the same run, "flushes are behind" stopped all samples for 18 and 40 s, on nodes with gigabytes free. The few ranges of the largest metric have 14 times the samples of the others. Their flush shared a third of one thread with
all other flushes, while queries had the rest, and three flushes behind was 40 s of such a range.

- A running flush now moves to the takeovers' class once a table of its database is one and a half flushes behind, or its writer is halfway from early flushes to refusals. Putting all flushes before queries would charge queries for the usual case, in which nobody waits.
- Writes are refused at up to eight flushes behind, as far as that is three quarters of the memory for tables. So a replay may be 1 GiB a table, where it was 384 MiB. A fixed eight let a small node take lines that packed well far beyond its memory.

Neither was measured apart on real nodes.

## The second run on separate machines

With those changes the cold start had caught up at 24 s, on guests that lost up to a core each to their host, and no flush stopped the writes. But senders fell 46 s behind in the ramp. Each of these was found in that run's
figures or by reading. **None was measured apart on real nodes.**

| Finding | Change |
| --- | --- |
| A database that moved sent all its seeds again, and 36 moved in the ramp | Its successor is told how far the last round came |
| Each database had the same time for its seeds, so the largest went at twice the mean pace, all to one owner | One pace for all of a node's series. No test of its own |
| Seeds counted as a tenant, and so got half of a busy writer | They have a quarter of its turns at most. No test of its own |
| Owners of spans logged 18 to 21 MB a second and waited for memory, while those of the largest metric logged 8 to 12. Labels had counted four times, like samples | They count about 1.6 times |
| Beside three busy write threads, all other classes together had one thread. Once cheap queries kept that, takeovers and late flushes got 0.08 of one | They too keep a quarter of the cores, and kept threads no longer extend a stop |

A run with all but the labels' weight, on other guests, was at most 27 s behind in the ramp, and for a third as long. Its cold start took 32 s, so single runs differ by a third.
With every node owning, on the same guests, the cold start's p99 was 6.5 s and not 20.8. So what is left is the owners' cores.

## Three outside checks

One run each, side by side on their own cores, with the write path of 0a168df3.

| Check | Result | Target |
| --- | --- | --- |
| 4M new series on two writers of one core | Behind for 30 s, with both cores busy. p99 22.5 s | 1 s: missed |
| Four times the capacity of two such writers | Goodput 88%: 46% for samples, most of them new series, 123% for lines and 94% for spans. The steady tenant was at most 0.7 s behind | 90%: missed |
| 48 nodes, half of them owners, and 1% of the store's requests stalled | p99 543 ms, against 378 without. With 1% refused too, 561 | 500 ms: missed |
