# Keeping a hot selector's series decoded

The layout of a view, and what it outlasts, have since changed: see [standing sums](standing-sums.md).

**Problem.** Queries took 25 cores at the incident's peak, and their profile was flat. The log of each query's own CPU was not flat. On one node at 1% of Larkspur, five minutes into an incident:

| Share of queries' CPU | |
| --- | --- |
| The two instant rules over `[5m]` | 47% |
| Other PromQL | 29% |
| LogQL and TraceQL | 24% |

A third of the queries are about the few largest services, so those selectors are asked for several times a second. Each rule has a millisecond of its own, and the result cache never serves it. A series of 50 samples cost 1.3 µs:
half in finding and decoding its chain, a fifth in matching and joining its labels, and a sixth in PromQL. No one step could give a factor of three.

| Option | Verdict |
| --- | --- |
| Read a block at a time, and keep only each series' first and last sample | About twice as fast by arithmetic, and only for `rate`. Not built |
| Keep each series' partial result, and read only the window's two edges | A chain is decoded from its start, so a window of one minute cost 95% of one of five. Not built |
| Keep the decoded series, and read again the times that `Changes` says were written | The same: every refresh pays for the join and the whole chain |
| Share one scan between queries that wait together | Built earlier, and kept. It helps only once there is a queue |
| **Keep the decoded series, with a cursor into each chain** | A query looks at one word of each chain, and decodes only what is new |

## Why it is exact

It rests on structure, and not on times or revisions. Files never change, and a generation's chains and list of new series only grow. Each query still takes its own snapshots. If they have the files and generations that the view was built on,
the view adds the new series and what the chains have gained, late samples included. Otherwise it is built again. At first that was twice for each flush: [see below](#at-full-size).

Whatever is more than a list of floats is left to the plain read: HA pairs, recorded series, native histograms, erasures, two values at one time, and unflushed samples on another node, [unless their epoch has ended](query-overload.md#smaller-changes). A view that proves unfit is not tried again for 64 asks.
The model test of the store now reads two selectors in three moving windows after every step, through late writes, flushes, promotions and cutovers.

## Which selectors

A series takes about 700 bytes for five minutes, or $2 a month for a million. Saving 0.5 µs for each of them every 6 s is worth the same. So a selector turns hot with its third ask, each within 5 s of the last.
An ordinary rule, asked every 30 s, does not. Views lie in the cache of blocks, and so take no further memory. At first one could have 9% of that cache.

## At full size

On 48 machines, the errors of all services were among the dearest queries, 20 times a second. Each of four nodes has 405,000 such series. Results do not absorb them: an instant query has a millisecond of its own,
a script's panel has one of 15 phases, and late senders void every step. Hot selectors should have, and these kept them from it:

| Cause | Change |
| --- | --- |
| 1. The view takes about 300 MB, and a shard of the cache held 184 | Views from 4% of the cache have room of their own: 28% each, and 56% in all |
| 2. Once senders were 20 s behind, each rule that waits for them built the view again, and the next rule at the present trimmed it. So being behind cost more CPU | It keeps what any query of the last 10 s began at |
| 3. A query held every page from its start, so each update copied the view | A query takes a page when it reads it |
| 4. Each freeze and each flush built every view again | A view goes on into the next generation, and past a flush if it has read the frozen one to its end |
| 5. The build ran on its asker's account, and was shed with it | It is a query of its own, in a rule's place |
| 6. Few neighbours share their times when a pod's series lie on four nodes, so each series' times were searched, compared and copied | One step looks only at the window's ends |
| 7. A sum by 6,000 jobs hashed most series' labels twice | A view is one part, which finds a group by the number of its labels |
| 8. Even as a rule, a build turned heavy after 1 s or 75 MB. Heavy work had 7 to 20% of queries' CPU on four jammed nodes | It stays cheap. So a tenant's builds go before its own panels, whatever they cost |

One node of four cores got a quarter of the pods' `http_requests_total` and all queries of that metric, about 520 a second, for 150 s through the surge. It flushed every 50 s. Answers were not checked.
Each pair ran side by side, once, so small differences mean nothing.

| Pair | Build | Failed, of about 74,000 | p99, ms | Cores | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| First | 025adb94 | 2,589 | 3,650 | 3.15 | 2,192 |
| | With 1 to 3 | 1,700 | 3,660 | 3.08 | 2,315 |
| Second | Those, with a wait of 3 s for a view's lock and later shedding | 235 | 1,300 | 3.01 | 2,142 |
| | With 4 to 6 too | 80 | 1,100 | 3.09 | 2,662 |

The changes within a row were not measured apart, and 7 and 8 not at all. The node stayed at its limit at the peak: scans that end sooner are shared by fewer queries. With 4 to 6 the instant table of all services was slower
(p50 373 to 487 ms, p99 3.4 to 4.3 s), and grouping was 18% of the profile, which led to 7.

| Not built | Why |
| --- | --- |
| Views that outlast compactions | A list of files does not tell a compaction from an erasure or a repair |
| One view for all groupings of a selector | It would halve their memory, and is the next step |
| Log counts kept by the second, for all 15 phases | By arithmetic 0.14 cores for a storming service while senders keep up, and no help when they are late. That priced only counts, and it was [built later](results-by-time.md) |

## What it gains alone

One node held 360,000 series with 320 s of samples. CPU of the whole node in ms for each query, at a new millisecond each time. The versions took turns, three times, on a busy machine. No sample arrived meanwhile, and the first round includes the build.

| Query | Series | 4bef4bdb | With hot selectors |
| --- | --- | --- | --- |
| Latency rule, the largest service | 19,152 | 21.4, 22.2, 21.8 | 7.0, 3.2, 3.9 |
| Error rule, the same | 7,950 | 9.3, 11.2, 10.9 | 4.2, 2.2, 2.1 |
| Errors of all services | 10,800 | 13.2, 12.5, 11.2 | 5.4, 2.6, 4.1 |
| Latency rule, the median service | 504 | 1.8, 1.8, 1.8 | 1.2, 1.0, 1.0 |

A series now takes about 130 ns, of which the cursors are 6% and the rest is PromQL's own work. A lone small query is mostly its confirmation of the map.

Two smaller changes came with it, and were not timed alone. Series whose labels are in no file yet were 16% of queries' CPU at the peak, so their rows now keep their hash, and only the wanted labels are spelt.
And a database flushes its samples once its epoch has ended, since other nodes read them for minutes yet.
