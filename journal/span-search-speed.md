# Span searches: keep columns, prune by values, and never move a whole head

**Problem.** The first searches were right and slow. One with no match cost 60 to 75 ns a span with everything cached, and each
search parsed every unflushed span again. Profiles showed the same cause everywhere: work for each span that depended on
neither the query nor the answer.

All figures are CPU time on a shared 32-vCPU machine with a load average between 60 and 1,400, so wall time meant little and a
difference under 30% is noise. The examples were built without link-time optimisation, before and after.

## What was changed

| Change | Why |
| --- | --- |
| A block's column is built once and cached, with its own list of values and one code a row | A test then runs once per value, and if none passes no row is touched. |
| A block is pruned by its dictionary and one column's literals, before its trees are decoded | A search for an id needs nothing else of the blocks that lack it. The trees now stand behind their length. |
| A search evaluates each unit's newest few hundred matches first, and narrows later units to the times that can still win | It replaced reading the newest sixteenth of a slice first, for which every miss paid twice. |
| Both sides of `A >> B` and `A && B` are tested on the gathered rows, before they are sorted and projected | A may start outside the range, so it still cannot narrow the scan. It can spare everything after it. |
| The first search to meet a stretch of the head parses it and keeps the result | Parsing in `apply` was not built: it would charge every writer, on the threads that acknowledge, for searches that may never come. |
| A head answers with columns of the fields asked for, and tag look-ups with values | See below. |
| A look-up by id skips rows by counting their codes, and decodes only the columns that its spans use | |

| `search 6`: warm, 6M stored spans | Before, ms | After |
| --- | --- | --- |
| `{}` | 27 | 42 |
| One service's slow spans | 129 | 27 |
| Errors with a status code of 500 or more | 69 | 32 |
| No match: a value | 357 | 8 |
| No match: a regular expression | 453 | 99 |
| No match: arithmetic | 407 | 149 |
| `{ service } >> { status = error }` | 331 | 86 |
| `{ name = "absent" } >> { kind = client }` | 1,333 | 220 |
| `{ status = error } \| count() > 100` | 276 | 79 |
| `rate` of all spans by service | 928 | 477 |
| A quantile of root spans | 193 | 124 |
| `compare` for one service | 5,721 | 2,043 |

`{}` lost a little: the first units now look at the start of every span to find their newest.

| `span_stages`: 500,000 unflushed spans of 6,000 services, warm | Before, ms | Parsed once | Sent as columns |
| --- | --- | --- | --- |
| A service's slow spans (not the same service) | 213 | 1 | 1 |
| Errors | 171 | 7 | 4 |
| Every span | 673 | 529 | 202 |
| Whole traces with an error | 330 | 24 | 36 |

**A head's reply.** Keeping the parsed head made filtered searches fast and did nothing for a `rate` of all spans. That cost was
in the reply: 130 MB copied twice, parsed, sorted by key and then read in that order, with a cache miss for each span and
column. Rows had been sent whole because a span in the head may repeat one in a file, and only whole content can tell. But
that needs equal trace, start and span id, which is rare. So the head sends columns, and a trace with such a tie is read again,
whole.

## Against the peers

`treering bench --signals traces --scale 0.02 --flat-out --duration 720s`, 5.8M spans, each server pinned to 8 cores, the
release build of Treering with one node and a store that answers in 20 to 200 ms. Every answer was checked. Each figure is the
server's CPU time over 20 queries, divided by 20, for a first run and then the same queries again. It includes the server's
background work meanwhile, and this VictoriaTraces answered several times slower than on a quieter machine.

| | Treering | VictoriaTraces | Tempo |
| --- | --- | --- | --- |
| Spans per CPU-second | 392k, not yet compacted | 24k | 10k |
| Trace by id, ms | 5.3, 3.0 | 23, 19 | 273, 289 |
| Absent trace | 0.5, 0.6 | 233, 397 | 9.2, 16 |
| One service's slow spans | 61, 16 | 160, 233 | 442, 495 |
| Service names | 2.0, 1.7 | 20, 6.4 | 139, 122 |
| Median wall time while 20,000 spans a second arrive: id, search, names | 7.1, 30, 1.5 | 35, 168, 11 | not run |

The last row's answers were not checked, and VictoriaTraces' searches return whole traces. Treering's first search decodes
every block, which took 1.1 s and is most of the 61.

## Tag look-ups without a range

They used to scan the last hour, as Tempo scans recent data, to spare a scan of 30 days at each keystroke. But a reply cannot
say that it is partial, and at Larkspur's rate an hour is 1.4 billion spans, so the shortcut did not save a large store either.
They now scan everything, newest first, up to their limit. Listing each attribute's values in every file was weighed and not
built: 5,000 values (Grafana's limit) of ten attributes are 1.5 MB in a flush of 11.

## The write path

A profile of one node at 6,000 services (4.8 us a span, without link-time optimisation) had no peak left to remove: gzip 14%,
shredding about 20%, the flush 44%, and the sockets 8%. Storage is ten times the CPU bill, so no bytes were traded for speed.

- The release build takes 279k spans per CPU-second over HTTP and 277k over gRPC, both gzipped, at 6,000 services and before
  compaction, which adds about 2.3 us a span. With ten spans a request and 512 in flight it takes 57k and 79k, retries included.
- Repeated compaction was feared and does not happen. At one database's share of Larkspur, 16 flushes make a segment of 112 MB,
  which is final: each span is encoded twice, for 38.6 and then 24.4 bytes.
- Resources were thought to be most of a log record. Naming their keys once a record saves only 35 of 300 bytes a span (315
  remain once a request is split twelve ways). Zstandard at level -1 leaves 99, for 0.66 us.

## Other kinds of span

`cargo run --release -p treering-traces --example variety`: 384,000 invented spans of each kind, compacted. Zstandard is level 3
on the same protobuf. No real company's spans were at hand.

| Kind | Bytes a span | Zstandard | Write and compact, us | Cold look-up, ms |
| --- | --- | --- | --- | --- |
| Plain | 17.6 | 36.6 | 2.5 | 5 |
| One span a trace | 36.4 | 55.8 | 3.3 | 5 |
| A new resource for each trace | 18.2 | 37.6 | 2.3 | 9 |
| SQL with literals | 22.2 | 50.2 | 2.6 | 7 |
| URLs with a 128-bit id | 34.6 | 60.5 | 2.8 | 11 |
| A 3 kB stack trace in a tenth | 31.3 | 70.2 | 4.5 | 17 |
| An id in each name | 25.0 | 42.7 | 4.8 | 57 |
| Attributes in random order | 26.8 | 51.9 | 7.7 | 247 |
| A random subset of 24 attributes | 31.6 | 56.9 | 19 | 171 |
| An id in each span's keys | 48.0 | 43.7 | 20 | 612 |

Values make no cliff. Layouts do, in time: when most spans have a set or order of keys of their own, each gets a shape, and the
dictionary grows with the data. That is not fixed. Sorting attributes would cure random order, but spans would no longer come
back as sent. The others need a layout that holds rare keys as values.

## Still slow

A cold search decodes trees at about 100 to 180 ns a span wherever its values occur in a block, and a common service's occur in
all. Metrics over all spans sort each trace to drop repeats. `compare` reads whole traces for the root's name and service.
