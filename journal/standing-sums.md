# Standing sums, and hot selectors in rows

**Problem.** At the incident's peak, PromQL took about 24 cores: sums over a cluster 8.7, the two overviews 7, rules 4.8 and panels 3.1. All are aggregates of rates, asked again and again.

| Cause | How it was known |
| --- | --- |
| A quarter of the graphs are not aligned, so each has 15 entries in the result cache, and each entry reads the same samples | A cluster's entries were each asked every two minutes. A cluster has 2.5% of the series but lies in 68% of the blocks, so an hour costs 1.5 CPU-s |
| A [hot selector](hot-selectors.md) cost 130 to 200 ns a series for each query | Each series had its own lists: four cache misses, and a pass through the general evaluation |
| A view was built again after each compaction and cutover, and was not used just after a flush | Read from the code |
| Nothing was kept of a run that timed out | A query of 4.4 s that was cut off three times cost as much the fourth time |
| A cutover that splits a range changes the keys, and so the name of every kept result | Read from the code |

**Roofline.** A quarter of the largest metric gains 280,000 samples a second, so even 300 ns for each is 0.08 cores. Upkeep hardly matters. What does is the work for each series in each query:
the mix looks at over 10M series a second on that quarter, so every 10 ns is 0.1 cores there.

## The options

| Option | Verdict |
| --- | --- |
| Exact piecewise linear sums in fixed point, with a difference for each sample | The least CPU: a prototype took 11 to 26 ns a sample, and microseconds a query. But it has only `sum` of `rate`, and is a second implementation of it. Resets, stale markers, HA pairs and late samples each need a retraction of their own, and a rule's millisecond needs lists of events, about 150 MB for one service by arithmetic. Not built |
| The same by subtracting a series' old column and adding the new | General, but by arithmetic only 15% cheaper than evaluating the newest steps again, since rules at the present still look at every series |
| **Keep each second's aggregate as the plain evaluation gives it, and make a look at every series cheap** | Any aggregation of any function. Nothing is subtracted, so there is no residue and presence is a count. Writes and deletions void seconds by the rule that voids cached steps |
| One view for all clusters, with the matcher moved into the grouping | It would share the first decoding of files, but not the evaluation, which is as large: 2.3 times on a cost that is paid once. For `job` it would hold every service's buckets, 2.5 GB a quarter. Not built |
| Keep each series' current ends, and look again only when a sample enters or leaves | 2.5 times on the rules by arithmetic, for 40 bytes a series and window. The next step, if one is needed |

## What was built

**Blocks of seconds.** A graph's shape is its task without steps. It stands once it is asked in two phases within five minutes (five for a step of a minute), and a reply has shown 128 series or more in a group. With fewer, the seconds would be larger than the samples.
Its seconds lie in blocks of four minutes in the result cache, each with its own lock and record of what is still true. So there is no window to slide, a short graph never waits for a long one's fill, and what nobody reads is evicted.
The newest seconds are voided by every write, so a query computes only its own steps there, and every 15 s one query computes them all. A fill goes from the newest block back, in rounds that double.

**Rows.** A hot selector's page has 200 series as rings in one matrix, with 32-bit times, and 32-bit values while those are whole. A sample takes 8 bytes and not 16. A rate of a series that never falls is found from the window's two ends,
a page at a time, with the same arithmetic as the plain path and so the same bits. A view outlasts a compaction if the files' number of samples is unchanged, and takes in a new epoch's database.

**Slices.** A first run is whole, since slices would each wait for the store. If it does not end, the next begins with the newest eighth, keeps it, and doubles. So the first attempt is still lost.

**Cutovers.** Kept sums cannot be divided by key. So where the pieces of a split range have parted, the querier cuts a graph at the cutover, and sends the earlier steps to the owner of the first piece, under the old keys.
A window that reaches across the cutover is evaluated by the pieces, on each series' joined samples.

## Measured

`examples/incident.rs` asks the seven large queries at the incident's rates on one shard, while samples arrive and the pods triple. It starts with nothing kept and an hour of history. Its three failing services are about three times as large as the benchmark's.
Builds were optimized without LTO, on a busy machine. With 370,000 series, three runs each in turns, in cores at the peak:

| | Cluster sums | Overviews | Panels | Rules | Worst query, ms |
| --- | --- | --- | --- | --- | --- |
| 5fdfce40 | 0.160 to 0.164 | 0.204 to 0.210 | 0.131 to 0.132 | 0.239 to 0.248 | 394 to 431 |
| Rows alone | 0.146 to 0.156 | 0.110 to 0.112 | 0.050 to 0.054 | 0.082 to 0.088 | 304 to 486 |
| With standing sums | 0.033 to 0.038 | 0.097 to 0.115 | 0.049 to 0.060 | 0.081 to 0.097 | 70 to 76 |

Standing sums were not measured without rows. At this size about half of the overviews' cost is their 5,000 groups, which does not grow with the series.

With a true quarter of the largest metric, 1.66M series and 780,000 buckets beside them, one run each. Cores, with the worst query's CPU-s in brackets:

| Minute | Build | Cluster sums | Overviews | Panels | Rules |
| --- | --- | --- | --- | --- | --- |
| Calm, from cold | 5fdfce40 | 0.57 (0.7) | | 0.52 (0.8) | 0.18 |
| | Now | **1.05 (2.1)** | | 0.42 **(5.7)** | 0.08 |
| The surge's first | 5fdfce40 | 0.99 (0.9) | 1.17 (3.4) | 0.82 (1.1) | 0.85 |
| | Now | 0.91 **(2.4)** | 0.55 **(7.8)** | 0.17 (0.2) | 0.30 |
| Its second | 5fdfce40 | 0.86 (0.8) | 0.93 (2.2) | 0.61 (0.3) | 1.15 |
| | Now | 0.22 (0.3) | 0.37 (0.4) | 0.26 (0.3) | 0.45 |
| The peak | Now | 0.21 (0.1) | 0.36 (0.4) | 0.27 (0.3) | 0.51 |

Four such shards would take 5.3 cores at the peak. That leaves out the small services' queries and every call between nodes, and the cache here is 4 GiB. The old build costs less here than the 24 cores that real nodes took, so only the ratios carry over.
What is left is mostly a look at every series, and a look at every chain after each log record. By arithmetic the views of a quarter take 1.0 GB, which just fits their share of a 2 GiB cache.

**What it costs.** A first fill evaluates 15 times the steps. In the calm first minute the cluster sums took 0.16 to 0.20 cores against 0.09 to 0.11, and the first hour of all errors took 1.2 to 1.8 s against 0.5.
For a true quarter all fills come to about 140 CPU-s. A node that takes over a range pays that again, since nothing is handed over. Half of it is decoding, and half is evaluation. [Adding counters up first](cheaper-queries.md) has since made the evaluation cheaper.

## Wrong guesses

- Vectorising the divisions, a page at a time, gained nothing at first: rules took 0.127 cores against 0.138. Half of the time was in finding each series' group. One flat aggregate by the labels' number brought it to 0.096.
- Panels of the failing services gain nothing from standing sums at the peak, since a hot view served all their phases already. They gain while entries are cold: 0.036 cores against 0.09 to 0.11 in the surge's first minute.
