# Spans lie with their service, and are modelled once

**Problem.** Spans lay in the order of trace ids, so a search by service or for one order id read every span: 6 GB for five
minutes of the incident. Each span was also run through the model twice, in a flush and in a compaction, and a flush met all
6,000 services at random, which made the model wait for memory.

**Roofline.** A service's search needs its own spans, and the ids of their traces. A value's search needs one probe in each file.
A byte a span costs $24 a month at Larkspur's rate, a microsecond $10 by use, and one GET a second $1.

## Layouts, weighed on paper

| Option | Why not |
| --- | --- |
| Keep the order of traces, and list each service's blocks | A service with a 6,000th of the spans is in nearly every block of 32,000. |
| Keep it, and fetch columns apart | A service's durations need every span's times, which are a fifth of the bytes. |
| Cluster traces by their root's service | One gateway is the root of everything in many systems. |
| A second copy by service of start, duration and status | 8 bytes a span or more, a third of the total. |
| Sort by service, with each piece spelling out its trace and parent | A trace has about five pieces, at 28 bytes each: 8 bytes a span. |

The last was built, with its cost taken out again. A table has each trace's id once, and blocks have its number. A parent in
another service is stored as its rank among the trace's span ids: a few bits for eight bytes. Only a reader of the whole trace can
resolve a rank, and only such a reader needs to, apart from `span:parentID`, which now reads those traces. The price is a first
pass over ids in each compaction. Traces are numbered by start and not by key, so that five minutes need five minutes of the table.

A flush no longer models anything. It sorts rows by service and compresses them with LZ4. At 300,000 spans a flush, a dictionary
had about four spans to a shape, so it cost much and saved little that would last.

## Figures

`cargo run --release -p treering-traces --example span_stages`: 4.8M generated spans of 6,000 services, in 16 flushes and one
compaction. CPU time on one thread of a busy machine, without link-time optimisation, where runs differ by up to 30%.

| | Format 1 | Format 2 |
| --- | --- | --- |
| Bytes a span: flushed, compacted with all indexes | 38.6, 24.67 | 74.5, 25.43 |
| Flush, compaction: ns a span | 2,020, 2,848 | 1,067 to 1,323, 1,802 to 2,386 |

| Compacted, through an empty cache | Format 1 | Format 2: share of bytes, requests, CPU | While only flushed |
| --- | --- | --- | --- |
| A small service's spans | all | 4.6%, 6, 5 ms | 0.25%, 32, 3 ms |
| Its slow spans | all, 750 ms | 0.95%, 8, 3.5 ms | 0.19%, 21, 2 ms |
| One message id | all | 0.6%, 7, 2.5 ms | 0.32%, 33, 5 ms |
| A trace by id | 3.1 MB, 4 requests, 85 ms | 0.7%, 7, 5 ms | 0.22%, 24, 4 ms |
| Every span | 910 ms; 170 warm | 91%, 102, 850 ms; 390 warm | 93%, 345, 840 ms |
| Whole traces with an error | 990 ms; 58 warm | 96%, 67, 780 ms; 320 warm | 109%, 610, 1.4 s |

The searches were measured with the spans in two segments, at 26.33 bytes. The changes were made together, so only the totals
are known. Flushes had a value index with a sixteenth of the present sparsity.

## What each index costs

The total is measured: 0.76 byte a span, or $18 a month. The parts are arithmetic. Sorting by service wins most of them back,
because a block's values are more alike.

| Index | Bytes a span | A month | Spares |
| --- | --- | --- | --- |
| Values: about one entry a span, at 10 bits | 1.2 | $29 | 99% of the bytes of a search for a value |
| Blocks of each trace, and the locator | 0.35 | $8 | Reading every block for a trace by id |
| Numbers of traces, ranks, and starts of tops | 0.8 | $19 | The price of the order by service |
| Each service's longest span and last error, by block | 0.02 | $0.50 | Most blocks of a search for slow or failed spans |

A Bloom filter for each block takes the same bits for the same false hits, but a search must read every block's. Postings are cut
by hash, so it reads one page. Small numbers are ports and sizes, and would have added half again, so a zone stops indexing them.

## Unflushed spans

Indexes are built by the first reader to want one, for each chunk of 16,000 spans, and never by a write. A head that nobody reads
costs nothing more, and replay only lists records. A reader used to seal the open chunk for good, so steady searches left a chunk
for each tick. Those small chunks are now joined or packed, at the price of parsing a span twice. On 300,000 unflushed spans, warm, a look-up
of an absent trace went from 530 to 10 us, one service's slow spans from 367 to 23 us, and a value takes 95 us.

**Packing.** Records and what readers had parsed of them were a node's largest use of memory in the incident. One writer's share
of the spans on two nodes (`--scale 0.083 --incident 10s --ramp 20s --dashboards 20`, 60 s, without link-time optimisation):

| A chunk that has been read is | Memory for each byte of log | CPU-s of one node: flushes and packing, queries |
| --- | --- | --- |
| Left as records, with its indexes beside them | 1.78 | not comparable: another build |
| Copied into rows in key order | 1.18 | 2.7, 10.3 |
| Also compressed, but for ids, times and the columns that searches read | 0.55 | 6.0, 9.9 |

The last was chosen, because a small writer's memory is what runs out. It costs over a microsecond a span, which is more than the
memory is worth in the bill, so a head that nobody reads stays as records, at about 1.0.

**Describing the winners** decompressed a flushed block for each service of each trace, though only the root's name is not in a
front. That name is now a field of its own. And one false zone in 64 files, over the hundreds of files of an hour, was most of a
search for an id, so a flush's postings have four more bits and half the zone. Neither was timed alone, and in the run above, whose spans are mostly
unflushed, the two together changed the queries' CPU by less than the noise.

## Stopping early

Every shard used to find all 20 winners, so 48 shards found 960. Keys are hashes, so a shard now looks for its mean share plus two
standard deviations and one: 3 of 20 among 48. One whose whole share wins is asked again, for the times that can still win. Within
a shard, the directory bounds each block's last match, so blocks are read newest first and most never are.

## Whole traces got dearer

A trace now lies in about five blocks, and a flushed block must be decompressed for any column but two. `search 6`, warm, in CPU ms,
over 24 flushed files. Format 1's figures are from [span-search-speed.md](span-search-speed.md), and were not taken again.

| | Format 1 | At first | Columns of flushed blocks cached | And few units for whole traces, fronts cached, no sort without ties | And required sides tested first |
| --- | --- | --- | --- | --- | --- |
| No match: a regular expression | 99 | 1,496 | 430 | 147 | 168 |
| No match: arithmetic | 149 | 5,723 | 763 | 540 | 478 |
| `{ service } >> { status = error }` | 86 | 1,419 | 1,197 | 1,523 | 1,084 |
| `{ name = "absent" } >> { kind = client }` | 220 | stopped | 11,853 | 1,777 | 1,606 |
| `{ status = error } \| count() > 100` | 79 | | 1,963 | 637 | 566 |
| `rate` of all spans by service | 477 | | 1,757 | 933 | 846 |
| `compare` for one service | 2,043 | | 5,103 | 6,017 | 5,758 |

Two later changes won part of it back. First, a trace's spans are gathered through a filter, from only the blocks that the indexes leave:
for each required side that the scan has not tested, and for the spans that an aggregate counts. Second, two binary searches that nearly
always end close to their start (a row's trace, and a key in a page of the trace index) now gallop. `search 6`, in CPU ms. Each pair ran at
once on the same two cores, because runs at different times differ by 30%.

| | Before, and with filters | With filters, and also galloping |
| --- | --- | --- |
| `{ service } >> { status = error }` | 692, 506 | 478, 480 |
| `{ name = "absent" } >> { kind = client }` | 1,370, 914 | 828, 620 |
| `{ name = "absent" } > { status = error }` | 866, 308 | 266, 194 |
| `{ status = error } \| count() > 100` | 464, 428 | 356, 284 |
| `{ service } \| count() > 100` | 518, 280 | 208, 110 |

That is still three to six times format 1. Gathering was expected to be most of the cost, but the scan and the look-up of its keys are as
much. Scanning the rarer side instead was not built: that side may match at any time, so without the returned side's keys it would
search the whole retention. The first row's largest cost is decompressing flushed blocks for the traces that pass. Name and kind in a
flushed block's front would spare that, and would change the format.

## The whole process

`treering bench --signals traces --scale 0.02 --duration 720s --flat-out --steps send --settle 50s`, with `--flush-interval 20s` and
`--quiet-after 8s` so that the last compaction counts: 5.8M spans of 120 services and no queries, on one node, with the generator on
the same three busy cores. Release builds, single runs.

| | Spans a CPU-second | Peak memory, MiB |
| --- | --- | --- |
| Format 1 | 164,000 | 811 |
| Format 2 | 212,000 | 1,029 |
| VictoriaTraces, on 1.2M spans and without settling | 19,900 | 453 |

The gain of 1.3 times includes other changes to the write path, and the goal was 1.55. Of format 2's 4,700 ns, the flush takes 820 and
the compaction 1,100. Before the compaction, the log's Zstandard was 25% of the process, shredding 15% and gzip 12%. Memory rose,
probably because flushed files stay in the cache for two minutes and are now 68 bytes a span: 395 MB in that run.

One writer's share of the incident (`--scale 0.083 --incident 10s --ramp 20s --dashboards 6`, 60 s, two cores) answered 1,527
queries at 5.7 ms (p50) and 55 ms (p99), for 5.2 CPU-ms each, with acknowledgment p99 at 400 ms.

## Wrong guesses, and what is left

- The order by service was expected to cost 10% more bytes, and costs 3%.
- Rows were expected to flush in 400 ns. LZ4, the index of values and moving each row to its place take over twice that.
- A compaction's profile is flat: no function has over a sixth of it. The next large gain is to skip a stage, not to tune one.
- Metrics of a small service read the whole table of trace ids, 16 bytes a trace, though only exemplars and repeats need ids. That
  is the 4.6%, and with fewer than 16 spans to a trace it passes 5%.
- Flushed files are twice as large as before, so the cache holds half as many minutes. Zstandard was not tried on them.

## Rules in detail, at `025adb94`

| Refused, span by span | Reason |
| --- | --- |
| A trace id that is not 16 bytes, a span id that is not 8, or either all zero; a parent id of another length than 0 or 8 | `malformed` |
| A name, key or string that is not UTF-8; a span, resource or scope that is not valid protobuf | `malformed` |
| No start time | `no_timestamp` |
| A span, resource or scope over 8 MiB or 100,000 values; arrays and maps nested more than 16 deep | `too_large` |

A block has 512 to 1,024 spans, or 1 MiB with its layouts and origins. It goes on until its rows outweigh its largest origin. A zone
has about 4,000 spans. Repeats are kept. A flush with over 100,000 distinct keys is cut into files of about that many, which have no spare.

A **group** has several small services in one block, or up to 16 blocks of a large one. A block has a 128th of the section, and
from 4,000 to 40,000 spans. It also ends at 8 MiB of values, and a group when its dictionary has grown by 64 MiB of the writer's
memory. Either may end inside a large trace. Each block is a zone for
its literals, and each group for what its dictionary lists.

In the value index, an absent value meets half a zone in a segment, and a thousandth of one in a flush.

| A look-up by id in | Reads, one after the other |
| --- | --- |
| A flushed file | An index page, the directory, and a block for each of the trace's services |
| A segment | An index page, the directory, a page of the locator, a page of the table, and those blocks with their dictionaries |

A flush's first compaction moves its index to an index file. Index files are merged four at a time, into files of about 30 MB.

**Names** list each tenant's attribute keys, services, and span names and kinds by service. Since format 3 they also list the values of each field that has
at most 16, or one for 64 spans, up to 256 KiB a field and 2 MiB a tenant. Each file of spans has them, as does the
last file of each run of indexes. A flush, and a service with over 5,000 operations or 1 MiB of them, list no operations, and readers scan
that service. A tenant that would take a file's names past 32 MiB is not listed at all. For a file that
lies partly outside a look-up's range or past retention, they only say what a scan could still find.

Up to 16 files, 384 MiB and 6 million spans are merged at a time, and a segment of 64 MiB is final. Merges that overlap in time run one after the other. Repeats are dropped within a
merge, unless they lie far apart in a service of over 16 MiB. Those that stay are dropped by readers, and `fsck` counts them once.

A merge decodes 8 MiB at a time, and holds the spans whose service has not come yet. When those reach 96 MiB, or their layouts and origins
24 MiB, it writes them all and begins the order of services again.

To delete what is below the floor, each file that has both sides is merged alone, without those spans. Its index files then stop listing
names, and readers ask the segments. An index file that expires before a segment with its spans leaves an entry of size 0, as a lost one does.

| A condition on | Reads |
| --- | --- |
| `resource.service.name`, equal to one or a few names | Those services' blocks, and the pages of trace ids that their matches need |
| An attribute, name or status message, equal to one or a few values | A page of the value index in each file, and the blocks that it names |
| `status = error`, or a least duration | The blocks in which a service that can match has such a span |
| Anything else | The blocks that have the field |
| Over 128 alternatives | Every block of the range |

A search reads the newest blocks first, and stops when older ones cannot change its result. Structural operators and `compare`
need whole traces, which lie in a block for each of their services. An aggregate needs only the spans that reach it. The side of a
structural operator that is returned is scanned, and its traces are then tested for the other side through the indexes, so a query is
fastest when the returned side is rare. A block that is not in the cache costs about 100 ns a span
more. Spans that each have their own set or order of attribute keys take several times the CPU to compact.
