# Keeping a hot selector's series decoded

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
the view adds the new series and what the chains have gained, late samples included. Otherwise it is built again, which is twice for each flush.

Whatever is more than a list of floats is left to the plain read: HA pairs, recorded series, native histograms, erasures, two values at one time, and unflushed samples on another node, [unless their epoch has ended](query-overload.md#smaller-changes). A view that proves unfit is not tried again for 64 asks.
The model test of the store now reads two selectors in three moving windows after every step, through late writes, flushes, promotions and cutovers.

## Which selectors

A series takes about 700 bytes for five minutes, or $2 a month for a million. Saving 0.5 µs for each of them every 6 s is worth the same. So a selector turns hot with its third ask, each within 5 s of the last.
An ordinary rule, asked every 30 s, does not. Views lie in the cache of blocks, and so take no further memory. One can have 9% of that cache.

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
