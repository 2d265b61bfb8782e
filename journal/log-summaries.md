# Each compaction of lines carries its totals and its ids

**Problem.** At Larkspur's volume, 30 days of lines could not be asked. A count by level read every block's levels, a count of bytes rebuilt every line, and a search for an id asked
every block's filter. `(?i)` or a number fell off the filters altogether. And a read held the indexes of all its files at once, so it got 422 from about four days on.

## What was built, and what each gains

One node held one range, and each query ran with empty caches. The data is `treering bench --scale 0.0208333 --duration 40m --flat-out`: 12.5M lines. These are single runs on three busy cores,
where queries that did not change took 10 to 25% more CPU in the run after. The replies to the counts, quantiles and look-ups were the same, byte for byte.

| Change | Query | GETs, MB, CPU ms before | After |
| --- | --- | --- | --- |
| Totals by stream, level and minute | Lines by level | 271, 5.9, 388 | 1, 0.7, 20 |
| | Bytes by service | 1,128, 284, 6,880 | 1, 0.7, 25 |
| Their list of streams | Values of `pod` | 5, 0.5, 14 | 1, 0.05, 8 |
| Filters' keys in lower case | An id with `(?i)` | 1,199, 296, 7,199 | 25, 9.5, 37 |
| | An absent word with `(?i)` | 1,189, 292, 1,243 | 10, 1.3, 19 |
| Digits sought in the variables | A number of eight digits | 1,200, 295, 6,593 | 1,216, 293, 2,618 |
| Numbers unwrapped from their column | `\| json` and a p99 of one service | 35, 45, 2,510 | 31, 44, 1,415 |

| Size | Lines | An absent id | Lines by level | Values of `pod` |
| --- | --- | --- | --- | --- |
| 4 minutes, before | 1.25M | 4, 1.07, 11 | 11, 0.45, 62 | 1, 0.09, 8 |
| 4 minutes | 1.25M | 1, 0.06, 2 | 1, 0.11, 7 | 1, 0.04, 5 |
| 1 hour | 18.7M | 1, 0.05, 3 | 1, 1.03, 22 | 1, 0.06, 12 |
| 4 hours of a quarter of the streams, in steps of 10 minutes | 18.7M | 1, 0.05, 2 | 4, 0.25, 8 | 1, 0.03, 5 |

**Extrapolated** to 30 days of 48 ranges on 48 cores, from the last row: 6 s for a count and 4 s for labels, where the targets are 5 s and 2 s. An absent id takes one GET for each of about
4,800 runs of files. One that is present also takes the blocks' filters of the runs that have it.

**Cost.** The 4 minutes take 3.7% more bytes. Flushes and compactions of its lines and spans together took 16.4 s against 14.4 s, in one pair of runs.

## Totals

Two files can hold the same line, and the earlier copy is the one that counts. So the totals of a stream are exact from the last time at which any earlier file has that stream. That is decided
for each stream, from the totals' own first and last times, and whatever is left is scanned. A sender that keeps its order leaves nothing.

| Option | Verdict |
| --- | --- |
| Totals in each file, beside its index | 250,000 files in 30 days, so $0.10 and about 10 s for the requests alone |
| Mark whole minutes as unsafe, for all streams | One sender that is always late would void them all |
| Add up the inputs' totals, less the repeats | Wrong as soon as anything else drops a line, as a deletion does |
| **Sum the blocks that are written** | Chosen. Each block keeps the bytes of its own cells, so one that is moved need not be decoded |

Cells of a minute came to 16 s for 30 days, so there is a second table of ten minutes. Steps that are no whole minutes use neither.

## Ids

| Option | Verdict |
| --- | --- |
| The blocks' own keys, in a higher tier | They hash 7 hex digits, so 28 bits at most. A run has tens of millions of ids, and would have every key. There are also four for each id |
| Keys with their file's number | Each compaction renumbers the files, and moves blocks without reading their ids |
| **One 32-bit key for each id, with no place** | Chosen. Sets merge without reading a line, and a false hit costs only the search that was needed before |

A search is for a substring, so a span id of 16 digits may lie inside a trace id. Such a needle still asks the blocks' filters. Only 32 characters, or a UUID, use the set.

**Numbers got no index.** Six digits may lie in any longer number, in a time's fraction or in a hex id, which has 1.6 such runs by chance. Keying them all comes to about 2.7 bytes a line on paper, or 11%.
Matching whole tokens, as the peers do, would change LogQL's answers. So a number's search reads every block, but rebuilds only the lines that have it.

## Stages

A read takes files in its order until their indexes fill a 32nd of the query's memory. Each stage also loads the partitions of earlier files that overlap its own services and times, only to find repeats.
Slices of time were the other choice, but one late line stretches a file over all of them. A service with late lines in every file still makes each stage load all of that service's earlier partitions.

A scan that must finish is refused once a twelfth of the timeout shows that it would need two. With `--query-timeout 4s`, a `regexp` over an hour got its 422 after 2.3 s, and
foresaw 15M lines and 9 s where there were 18.7M. A search with a limit is left to run, since its next block may end it.

## Unwrapping

Lines of one template that agree in the fields that a query reads are one class, and may now differ in the one number that is unwrapped. The pipeline runs on a class's lines until two different
numbers have come out as themselves. It takes about 700 ns a line where 100 was hoped for, and half of that is still rebuilding and parsing text.

**Wrong guess:** that a key's last word finds it. `duration_ms` also matched `"items":`, which put a second number in reach and made each such line a class. That was mended after the figures above, and not measured again.

## The second split stays

By `perf`, splitting lines takes 7% of a node that writes lines and spans. Lines' compaction took 1.4 µs a line with 125 services in a range, and 0.3 µs with 31, since only small services are encoded twice.
Leaving them as they were flushed would save at most 0.35 cores at Larkspur, or $9 a month. It would cost 2.4% of the lines' bytes, which is also $9, and scatter each small service over every flush.
The largest pass is another: zstd for the log and its undoing take 17%. Remembering lines [to name twins](twins-in-any-order.md) took 260 ns a line, before a look-up was spared.

## Hours, and totals that did not fit

Totals were all or nothing, so quiet streams, whose minutes take over 4% of their lines, had none. There is now a table of hours, and the finest tables are given up first.
These are one range's streams at 40 lines a second, in steps of an hour with empty caches, as CPU ms over three runs. The replies were the same.

| Time | Lines by level, before | After | Bytes by service, before | After |
| --- | --- | --- | --- | --- |
| 4 hours | 35 to 37 | 7 to 8 | 355 to 443 | 7 |
| 12 hours | 83 to 93 | 17 to 19 | 1,172 to 1,257 | 16 to 21 |
| 40 hours | 220 to 247 | 23 to 28 | 3,240 to 3,779 | 31 to 32 |

Over 40 hours there were at first still no totals, because a compaction holds at most 3M cells. It now gives up its minutes at that point too.

**Extrapolated,** 30 days on 48 cores take 1 to 2 s. Denser streams have few more cells.

**Planted faults.** With every set of ids emptied, and with totals that ignore earlier files, `random_queries_are_answered_as_they_are_from_unflushed_lines` failed on its first seed each time.

## What 30 days of lines and spans cost

| A query that | Reads | 30 days of Larkspur on 48 cores, extrapolated |
| --- | --- | --- |
| Seeks a trace id or a UUID in lines, in any case | One page for each few hours of a range | A few seconds |
| Counts lines or bytes by stream labels and level | Totals | 2 s in steps of whole hours, and 6 to 16 s in others |
| Lists a log label's values, or a tag's if it has few | Lists | A few seconds |
| Counts spans by service, name, kind, status or being a root | Counts | 4 s in steps of whole hours, and 15 s for quantiles of their duration. Five times that in other steps, and more by name |
| Seeks traces over some `trace:duration` | The whole trace index | 1 to 2 minutes if few match |
| Seeks a word or a shorter id | Each block's filter | Under a minute |
| Anything else, such as a number, a regular expression, a parser or the service graph | Every record of its services | 60 to 1,000 ns of CPU a record |

Summaries serve a range query only if its steps and windows end on whole minutes, or on tens of minutes for counts by name, which also serve `/span-metrics`. A scan takes bounded memory, and a search begins at its newest end.
