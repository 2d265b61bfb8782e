# Queries across a cutover: make cold cheap, and do not chase warmth

**Problem.** Dashboard p99 must stay under 1 s through the incident. On separate machines it was 2.0 s after the cutover, 2.0 s
in the ramp at full size, and 4 s while scaling back. The guess was that new owners read the old epoch cold, in many dependent
GETs. That is a third of the truth.

All figures are from one 32-core machine at a load average of 40 to 100, with the store at 20 to 200 ms. CPU, bytes and requests
are firm. Times are rough.

## What was found

A small incident (3 to 12 nodes and back, 2.2M series at the peak) logged each query's time and requests. After the cutover the
slowest took 700 ms: three rounds (indexes, labels, samples), each as slow as the slowest of its GETs. So the rounds alone stay
under 1 s, and the rest had to be something that grows with the data. A second run, of 10.8M series, showed three causes.

| Cause | How it showed | When it strikes |
| --- | --- | --- |
| A selector for one service fetched and decoded **every label of its metric name** | Cold: 62 MB, 760 ms of CPU and 600 MB of fresh memory, for 5M bucket series. A name's quarter is decoded on one thread. | Whenever a worker or a file is new |
| A writer scanned **every signature of the name** under the table's lock, and sent the series that passed in error | A quarter of a warm query's CPU for the scan alone. By arithmetic 1% of the other series pass, and 17% for the one service in 70 that has two of its three bits among those that the whole name has. | Always. It grows with the ramp, and one in 70 is the p99. |
| Reads **waited for a planned handoff** | 500 ms in the simulation, and then the cold rounds | Scaling back, rolling restarts |

## Options

| Option | Verdict |
| --- | --- |
| Keep a query on the old epoch's owners | On paper. It only postpones: two minutes after the cutover the closing compaction replaces every file, and the owners then let go. They would also read the new epoch cold. |
| Warm the new owners with what recent queries used | On paper. Dashboards ask for any service, so that is all the labels of each hot name, on four times as many nodes. |
| Cache each block's list of values, and decode only the blocks that match | On paper. No change of format, but a cold query still fetches and inflates all 62 MB. |
| Find the ids in the files, and then ask the writer for just those | On paper. Exact, but a second round trip for every query. |
| **A Bloom filter of each block of labels, in the file** | Built. The manifest locates the filters, so they come in the index's round. 0.1.0 ignores them, so a rolling upgrade holds. |
| **A Bloom filter of each stretch of a large family, in the writer** | Built. A stretch ends when its filter is a quarter full, so memory follows distinct labels, whatever the series a pod has. |
| **Stop an owner's writes first, and its reads last** | Built. Writes wait for one more message between nodes. |

Both filters rest on one fact: a pod's series arrive together, so they have neighbouring ids. Where they do not, every filter
passes, and the cost is as before. They serve matchers that name up to 128 values. A true regular expression still reads all.

Two smaller steps followed the profile. A cached list of landmarks lets a reader jump into a block of fresh samples, and each
label knows the rows between its first and last use. And a leaving owner's shards go straight to its successor, where they used
to warm a third node first.

## Results

`histogram_quantile` of a random service, among 10.8M series in 48 files, on the same bucket. Each is the median of seven.

| | 0.1.0 | Now |
| --- | --- | --- |
| Cold: time, CPU | 716 ms, 759 ms | 589 ms, 161 ms |
| Cold: requests, fetched, cached | 124, 62 MB, 604 MB | 134, 22 MB, 50 MB |
| Another service next: time, CPU, requests | 206 ms, 52 ms, 55 | **406 ms**, 106 ms, 69 |
| Warm: CPU | 23 ms | 11 ms |

The price is in the third row: a worker that does not own the files now warms block by block, so a service that is new to it takes
two rounds and not one.

A large service is in every block, so no filter helps it: 1.2 s cold with either version in that run, and 870 ms in a quieter one,
where 24 other services took 580 to 670 ms. Blocks of labels are therefore also fetched and decoded on several threads. A cold
regular expression, which reads them all, went from 754 and 694 ms to 647 and 631, for a tenth more requests.

| The small incident, 1,183 dashboards | 0.1.0 | Now |
| --- | --- | --- |
| p99 | 534 ms | 565 ms |
| Slowest after the cutover | 700 ms | 743 ms |
| Slowest while scaling back | 1,434 ms | 777 ms |
| Longest read in a simulated handoff, worst of 20 seeds | 581 ms | 8 ms |

At that size the rounds are all there is, so only the handoff shows. A crashed or paused owner still holds its range's queries
until its successor has opened.

## The slowdown against the baseline

[Against the baseline](against-baseline.md), `histogram_quantile` of 10k series had gone from 40 to 95 ms. It came back with
samples alone, on 12 nodes with 9M series after 75 s. One run each:

| | Baseline | 0.1.0 | Now |
| --- | --- | --- | --- |
| `histogram_quantile` of 10k series: p50, CPU | 53 ms, 154 ms | 108 ms, 240 ms | 38 ms, 108 ms |
| `sum(rate)` of 1k series: p50, CPU | 33 ms, 74 ms | 37 ms, 76 ms | 14 ms, 27 ms |
| Dashboards while sending: p99, CPU in all | 104 ms, 17.1 s | 412 ms, 23.6 s | 127 ms, 10.6 s |
| Load average | 38 | 102 | 57 |

In both older versions, about half of that query's CPU went to finding, sorting and sending unflushed rows, nearly all of series
that had passed in error. That cost follows how much is unflushed. 0.1.0 counts labels toward a flush at their compressed size,
and ended the run with 340 MiB in files against the baseline's 447. So the slowdown is probably the second cause above, met at
another point of the flush cycle. No run changed that alone.

## Two dashboards that stayed slow on separate machines

With 9 and then 36 writers, one of the five dashboards took 350 to 800 GETs and up to 2.3 s after the cutover, and hardly warmed.
Another rose from 30 ms to 500-900 ms with few GETs. The records do not name the panels. But early in the run two of every five
seconds have no query, and those are the metrics', whose window opens last. So the first is `histogram_quantile`, and the second
a trace by id. The guesses had been the other way round.

**The quantile.** Pods that join during a ramp get ids in the order of their arrival, so a service lies in dozens of places of
every file. Requests span gaps of up to 256 KiB, and the blocks in those gaps, which are other services', were thrown away. The next
query fetched them again. They are now verified and kept, while the cache is under three quarters full, so that they evict nothing.

One node with 8.1M series, tripled over 40 s, and 48 different services in turn from an empty cache. One run each, with equal answers:

| | Before | **Gaps kept** | Kept, 32 KiB gaps | Kept, 1 MiB gaps |
| --- | --- | --- | --- | --- |
| Queries 2 to 8, each | 132 GETs, 18.5 MB | **26, 3.8 MB** | 199, 7.7 MB | 19, 8.3 MB |
| All 48 | 1,382 GETs, 301 MB | **373, 186 MB** | 2,669, 158 MB | 279, 242 MB |
| Wholly cold, median of 15 | 198 GETs, 68 MB, 629 ms | **198, 68 MB, 634 ms** | 481, 35 MB, 629 ms | |

So a worker warms several times sooner, but its first queries cost what they did, and a full cache gains nothing. Gaps among
blocks of labels are still thrown away.

Keeping narrow metric queries on the old epoch's owners for a few minutes was built too
([the patch](../experiments/stay-with-old-owners/placement.patch)). With 3 to 12 nodes and 3.2M series it lost: p99 526 ms against
404, and 24 GETs a second against 17. The new owners were warm in 15 s, whereas the old ones met every new flush cold.

**The trace by id** fetches and decodes the whole dictionary of its segment, which grows with the pods and services, since every
database sees them all. With 200k pods a cold look-up read 5.7 MB and took 50 ms with no delay in the store, mostly in
`Dictionary::decode`. The index, the directory and the dictionary are also three dependent rounds. That this makes up the
500-900 ms is likely but was not shown. It is not fixed: the cure is a dictionary that can be read in pieces, which is a new format.

## Wrong guesses

- **Dependent rounds, from slices read eight at a time.** A slice never cuts a family, so a hot name is one round and one long decode.
- **The slow query lists more than the 16 services that signatures test.** It lists two or three.
- **An old node calls a request that it cannot read damaged.** It calls it unavailable. The first fallback therefore took every
  0.1.0 owner's database by force, with a 2.65 s wait. The simulation has one version, so only the upgrade run could show it.
