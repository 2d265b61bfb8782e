# Lines and spans beside the Victoria servers, and why numbers have no index

**Problem.** The goal is half of their CPU for each query. Each server held the same 4.7M lines or 2.5M spans, from `treering bench --scale 0.0208333 --flat-out`, fully merged. They ran at different times on two cores of a busy machine.
Queries were warm, with no kept results and the store at 0 ms. The peers were VictoriaLogs 1.50 and VictoriaTraces 0.9, with some later commits. The ids, the number, the pattern and the rare value have no match. Replies were not compared between servers.

| CPU ms, three runs | Victoria | Before | After |
| --- | --- | --- | --- |
| A whole id | 20 to 21 | 1 | 1 |
| An id in any case | 3,985 to 4,525 | 1 | 1 |
| Part of an id | 2,337 to 2,465 | 108 to 116 | 80 to 87 |
| A number, as a substring | 2,702 to 3,018 | 352 to 424 | 267 to 352 |
| The same as a whole word, which LogQL's filter is not | **14 to 18** | | |
| `duration_ms.{1,2}\d{5}` | 3,021 to 3,105 | 1,893 to 1,945 | 722 to 815 |
| A service's errors | 607 to 741 | 25 to 30 | 22 to 32 |
| Lines by service | 182 to 202 | 12 to 13 | 8 to 11 |
| Those with a word | 2,730 to 2,945 | 40 to 48 | 34 to 39 |
| p99 of JSON lines with 5xx | 2,345 to 2,465 | 257 to 284 | 207 to 238 |
| A trace by id | 23 to 32 | | 10 to 11 |
| Spans by a rare value | 7 to 8 | | 1 |
| Spans' rate | 118 to 120 | 272 to 306 | 2 to 3 |
| Their errors | 79 to 80 | 21 to 22 | 2 |
| Their p99 | 2,898 to 3,491 | 295 to 383 | 3 to 4 |
| A tag's values | 19 | | 2 |

| Change | What it gains |
| --- | --- |
| Counts serve ranges under 30 minutes, unless a service or operation is named | The three rows of span metrics. Spans that are not yet compacted still cost as before, or over twice Victoria's rate |
| A short expression is tested on the pieces of a line near its literal | 2.5 times here. On Loghub's 16 samples, each in 30 streams, three expressions went from 52, 41 and 49 ms to 18, 22 and 27 |
| Part of an id is sought in binary | A quarter. Nothing on Loghub |
| What a pipeline makes of a kind of line is kept between blocks | A fifth: 300 ns a line, where the goal is 100. Each block still rebuilds one line of each kind |

**A test that passed for nothing.** The new path for expressions was first limited to those of width 1, which none is. Only the profile showed it. A unit test now checks that storage is given the expression.

## An index of numbers was designed, and not built

A needle of six digits may lie in any longer run. Keying each eight digits of every run, in pages by their middle four, would find it in three requests for each run of files. Unlike an id, a number needs a place too:
by chance alone, trace ids hold any eight digits about 3,800 times in 30 days. That makes 12 bits a key.

| Lines | Distinct keys a line | Added bytes, at 12 bits a key |
| --- | --- | --- |
| With one trace id, by arithmetic | 1.0 | 6% |
| Loghub's OpenStack | 0.7 | 7% |
| Its HDFS | 14 | 137% |
| Its Spark, Linux or Zookeeper | 0.03 | Under 1% |

The keys must be made in the flush, since compaction moves blocks unread. So the index breaks both limits on summaries, a tenth of the bytes and a flush's CPU. **The target of 5 s is missed:** a scan takes 65 ns a line, so a number
that is rare in all logs of 30 days takes about 17 minutes, extrapolated, and is refused or times out. A common one stops at its limit.
