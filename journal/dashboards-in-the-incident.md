# Why dashboards were slow beside idle cores

**Problem.** In the short incident, on 3 to 12 nodes of one core with a cutover, 13% of queries failed or took over a second. Even a look-up of one trace waited for seconds.

Each column is one run of `SHORT=1 scripts/incident` on 16 cores of a shared host. Every audit was exact, and no answer was wrong. Cells are the queries' p99 in ms, with those that failed.
The last two columns also have others' changes to writes, standbys and placement, so they do not show these changes alone.

| | 4bef4bdb | [Hot selectors](hot-selectors.md), and [no spill to cold nodes](offering-tasks.md#moving-only-where-it-helps) | And higher floors for queries | 8812911d, with the order below |
| --- | --- | --- | --- | --- |
| Surge | 4,240; 39 | 2,030 | 1,890 | 942 |
| Peak | 669 | 229 | 236 | 224 |
| A slow node | 3,560; 40 | 2,920; 11 | 6,050; 38 | 693 |
| A kill | 2,440 | 1,750 | 6,950; 5 | **2,290** |
| A pause | 2,570 | 4,860; 83 | 2,160 | **3,590** |
| Nodes leave | 801 | 1,310 | 1,870 | 705 |
| The whole run | 3,670; 79 | 2,850; 94 | 3,310; 43 | **2,210**; 0 |
| CPU ms a query: at the peak; after the kill | 21; 32 | 14; 15 | 13; 24 | 12; 13 |
| Declines a query, in the surge | 2.6 | 1.3 | 0.5 | 0.05 |

## The order on a full core

- Queries' floor fell to a quarter of a thread "while writes need every core". That need counts the write threads' waits for a core, so any flush set it off. Now writes must also have used up their share of stops.
- A flush ranked above cheap queries, and so took half of a core from them. Now only a quarter of the cores are flushes' first, or a third of a thread. Putting queries first outright could starve a large node's flushes, and then its writes.
- A panel with cold caches uses 100 to 300 ms, which made it heavy. A query is now cheap up to 250 ms.
- A query was shed after waiting 300 ms, though the gate allows a second. Now it may wait 800.

The first guess was that higher floors would do. The third column shows that they did not. The four changes were not measured apart.

One node of one core, with a full share of the surge, 55 queries a second and a flush every 20 s, gained less. Every flush builds the hot selectors again, and the machine's noise is as large as the effect:

| In turn | 4bef4bdb | 8812911d |
| --- | --- | --- |
| CPU ms a query | 3.6, 4.9, 5.6 | 3.8, 4.4, 4.2 |
| p99, ms | 601, 1,870, 2,880 | 1,060, 1,230, 1,070 |
| Failed | 0, 5, 0 | 0, 3, 0 |

## What is left

- **A promoted standby is cold.** It must unpack and index lines and spans, build hot selectors and compute every panel anew. That makes queries slow for 3 to 7 s after each fault, and is nearly all of the miss.
- A sum over one cluster takes 100 ms, since each cluster is asked for too seldom to turn hot. Those are 13% of queries' CPU, and lines and spans are a third.
- With 20-panel dashboards, look-ups and 30,000 rules a minute, all scaled to one such node, one run had a p99 of 948 ms and no failure. But the slowest dashboard took 1.5 s, and look-ups of all jobs or metric names took up to 8 s.
