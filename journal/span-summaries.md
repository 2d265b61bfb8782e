# Segments count their spans, and prove that they share none

**Problem.** A rate of spans by service read every span, at 240 ns and 19 bytes each, and so did the four values of `http.request.method`. Thirty days would take hours.

## Gains

The method is that of [the summaries of lines](log-summaries.md), on 20M spans of 125 services. Replies were the same byte for byte, exemplars included. The last column is another run, of 12M spans of all
6,000 services in one range, in steps of 10 minutes.

| GETs, MB, CPU ms | Before | After | 6,000 services |
| --- | --- | --- | --- |
| Rate by service | 603, 375, 4,784 | 4, 0.3, 10 | 3, 0.4, 32 |
| Errors by service | 836, 364, 2,914 | 4, 0.3, 11 | 3, 0.4, 20 |
| p99 by service | 593, 349, 5,897 | 4, 0.4, 114 | 3, 1.4, 279 |
| Values of a tag | 592, 457, 3,508 | 5, 1.7, 15 | 4, 1.4, 31 |
| Services | 4, 0.02, 3 | 5, 1.7, 15 | 4, 1.4, 35 |

**Extrapolated** from the last column to 30 days of 48 ranges on 48 cores, a rate takes about a minute and a p99 about 8, where the target is 5 s. That counts the reply once for every 24 minutes, so it is high.
Counts are kept by segment, and a range has about 5,000 of those. [Hours](#hours-and-plain-arrays) came next.

**Cost.** 1.4% more bytes for 2M spans. Listing services now fetches the lists of values too.

## Why counts could not simply be added

A span is sent when it ends, and filed by its start, so neighbouring segments always overlap in time. A block has a small service's whole stretch of time, so reading only the overlap still reads most blocks.

| Option | Verdict |
| --- | --- |
| Scan the minutes in which segments overlap | No gain, as above |
| Ask the trace index which traces two segments share | Every trace that was under way is shared, with no span twice |
| Let the writer remember the ids that it has flushed | Lost at a takeover, which is when resends come |
| **Compare span ids with the neighbours, in the compaction** | Chosen. It fetches their fronts and decodes only the ids |

The proof names segments by a tag, and not by their sequences, because a file whose loss was accepted may come back with an old one. Two jobs that run together cannot check each other,
so jobs that overlap in time now take turns. Whatever is not proven is scanned, so a missed check costs only time.

After a cutover a shard has part of an old database's keys, and counts know no keys. Letting one shard add the counts while the others scan their open minutes is wrong: their snapshots differ, and so
would their open minutes. So each database is read whole by the shard that has its first key.

## Exemplars

A point's exemplar is its span with the least id, and a reply shows the hundred least. One for each cell would be twenty times the counts' size. So spans with very small ids are listed whole. If a reply would need an
exemplar that is not listed, the query runs again without counts. That happens only when few spans match.

**Wrong guess:** that one span in 4,096 is enough. The rate of errors had too few, and ran again in 4 s. Failed spans are now listed at one in 64.

## Span metrics

| Option | Verdict |
| --- | --- |
| Write series as spans arrive, as Tempo does | Counts a resend twice, misses late spans, and makes every write dearer |
| Record them with revisions, like rules | Late spans count only within the hour, and every tenant pays |
| **Derive them in the query** | Chosen. They are served under a path of their own, so that they never add to a connector's stored series |

Each window gets a sample at both ends, so `increase` is right to one part in its milliseconds. The price is a scan. Five minutes out of the 6,000 services' segments took 3.0 s of CPU for the graph and 2.0 s for the calls,
and Grafana asks about eight such queries. That serves a small company, or minutes of Larkspur.

**Calls and latency buckets now come from counts by name.** Those have cells of ten minutes, and part each power of two at Tempo's bound, which lies 4.6% below it. So one table serves TraceQL and span metrics.
They add 0.4% to a segment. For 2M spans, calls went from 978 to 1,196 ms of CPU to 237 to 287, and a rate by name from 585 to 654 to about 30. For 20M they take 505 to 690, and about 40.

**The service graph still scans,** at 1 µs a span. An edge joins two spans that may lie in different segments. Correcting each segment's count for the traces that it shares means reading them, and they lie in every block.
Keeping their outlines apart would take about 6% more bytes, on paper.

## Hours, and plain arrays

A p99 by service over 30 days has 17M cells in each shard. Each was 200 bytes in a B-tree, with its own labels and exemplar. Now a series is tested and grouped once, and its counts go into an array.

| Where to keep hours | Verdict |
| --- | --- |
| In the trace index, which is merged in tiers | It is never rewritten when spans are deleted |
| A file of exact counts, with resends resolved by a scan | One late span would have six hours scanned again |
| **A file of plain sums, with a hash of its segments' names** | Chosen. A query uses an hour only if it could have added up all its minutes |

All 6,000 services in one range, with empty caches, in steps of an hour or more. CPU is in ms, over two to five runs, and includes a reply of 0.5 to 1 MB.

| Spans | Rate | Errors | p99 |
| --- | --- | --- | --- |
| 2M in 4 minutes, before | 13 to 14 | 9 to 10 | 52 to 92 |
| The same with arrays | 14 to 15 | 10 to 11 | 23 to 33 |
| 6.7M in 13 minutes | 10 to 17 | 11 to 14 | 35 to 40 |
| 20M in 40 minutes | 18 to 22 | 18 to 24 | 78 to 95 |
| 20M in 6 hours, from segments | 42 to 55 | 32 to 41 | 127 to 151 |
| The same from one file of hours | 16 | 14 to 15 | 30 to 41 |

**Extrapolated** from the last row, 30 days on 48 cores take 2 s for a rate and 5 s for a p99. That row has a ninth of the real density, which fills more buckets, and one node merges all shards' replies.
So expect 2 to 4 s, and 8 to 15 s, where the target is 5 s. Steps that are no whole hours take about 20 s and 70 s.

**Found by measuring at full density.** A compaction compared at most 2^20 span ids with its neighbours, and took those of every shared minute. A minute has half a million, so three minutes at a seam were scanned, and a rate over 6.7M spans
took 1.2 s. Now only the shared seconds count. A small last segment also gets room for counts by its neighbour's size. The two were changed together.

**Exemplars after `topk`.** The points that it keeps may have few spans, none of them listed, and 20M spans were then read for their exemplars: 7 s. From 4M spans on, such a query now draws only from about the 1,024 least ids, however they are stored: 60 ms.

## Rules in detail, at `025adb94`

A segment counts the spans of each tenant that has a sixteenth of them, unless that takes over a sixteenth of their bytes. A *series* is a service, kind and status, with or without a parent.
A second set, under the same limit, is by name too. Its cells are ten minutes long, and it also parts durations at 2 ms times each power of two.

The manifest has each file's minutes. A compaction compares its span ids with those of the segments that share a minute with it. It lists those as *checked*, and the minutes in
which it found an id twice as *shared*. A query adds up counts in a minute only if that is shared by no segment, every two of its segments are checked, and it has no span
in a flush, in memory or under a deletion. It reads the spans of the other minutes.

Once a quarter of a day has passed, and has four segments, a file of kind 5 sums their counts by the hour. Its manifest entry has a hash of their names. When that no longer
matches, queries ignore the file and compaction replaces it. Losing it loses nothing.
