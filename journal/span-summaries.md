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
Counts are kept by segment, and a range has about 5,000 of those. The next step is a tier of hours, merged with the trace index. Lists of values are already merged so.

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
and Grafana asks about eight such queries. That serves a small company, or minutes of Larkspur. Counts by span name and by edge would be needed for more.

## Not built: each trace's duration

A trace's spans may lie in any segment of any epoch, so no file knows its duration. A proof that no trace is longer than some bound needs a join of all trace indexes, or a list of the traces that each merge finds twice, and a join of what is not merged.
`trace:duration` with no match still reads every span.
