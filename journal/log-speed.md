# Log queries: count numbers, and parse a class of lines once

**Problem.** Through the real binary, several queries were no cheaper than VictoriaLogs', and a limit query was sent every
unflushed line. Profiles showed work for each line where work for each run, template or kind of metadata would do.

**Method.** One node, 4M generated lines of 600 services over an hour, in about eight uncompacted files. VictoriaLogs had the
same lines, after a forced merge, and was asked at the same moment. Treering's result cache was off and it was built without
link-time optimisation. Figures are the server's CPU ms a query, warm, on a 32-core machine whose load was 150 to 1,000. Repeats
differed by up to a factor of two. Each answer's bytes were the same before and after.

| Over all streams | Before | After | With 128 MiB unflushed | VictoriaLogs | Wall ms, after and theirs |
| --- | --- | --- | --- | --- | --- |
| Count by service, one window | 95 | 28 | 111 | 70 | 30, 37 |
| Count by service, by the minute | 217 | 78 | 165 | 866 | 64, 380 |
| Count by `detected_level`, by the minute | 588 | 87 | 221 | 266 | 61, 123 |
| Absent id, in one service | 1.4 | 1.6 | 4.8 | 5.1 | 2.0, 5.4 |
| Absent id | 19 | 7.5 | 13 | 56 | 8.4, 33 |
| Newest 100 lines | 69 | 27 | 18 | 822 | 25, 379 |
| Values of `service_name` | 52 | 12 | 32 | 332 | 14, 195 |
| Count of a word in any case | 3,065 | 92 | 178 | 2,401 | 70, 787 |
| Count by a `logfmt` field | 6,629 | 1,786 | | 4,014 | 565, 790 |
| Count by a JSON field | 4,007 | 1,740 | | 2,785 | 545, 650 |

The third column is the largest head there can be, and predates the last gains on files. VictoriaLogs has no `detected_level`,
and so makes one group. During a live run of 25,000 lines a second, dashboards took 2.4 ms at p50 and 12 at p99.

## What was done

- **Sums are numbers until a task ends.** Each stream and pane used to hash a label set. Now a small direct-mapped table takes
  the sums, and the pipeline runs once for each kind of metadata in a block and each distinct set of the labels it reads.
- **A case-blind word is searched in the templates**, in lower case. `k` and `s` each have a case outside ASCII, so such a word
  also admits lines with that character, and the regex then decides. A regex that is only words is not run at all.
- **Alike lines are parsed once.** A variable has a digit and no quote, space or `=`, so it cannot change how JSON or logfmt is
  read, except as a wanted value, a bare JSON value or part of an escape. Rows of one template that agree in those variables
  form a class, and one of them is rebuilt. It applies to counts with no line or label prefilter, for names without digits, and
  gives up on a block with a template or class for every other row. Removing the rule for bare values fails the seeded test.
- **A writer's readers pay for its indexes.** Digests are made by the first count that needs most of a 2 MiB chunk, and id
  filters by the fourth search, which is about when they would have paid for themselves. A write only hashes each stream's labels.
- **A limit reaches the writer**, which counts distinct times so that copies of a line count once. Over days, the window starts
  at an hour and grows 4 to 24 times by the lines found so far, so 30 days with no match take three rounds.

## Wrong guesses

- **Gathering a stream's sections before copying them** cost three cache misses a section: a count over a full head took 266 ms.
  Walking in order of arrival, with a buffer for each stream, took 111 together with the next fix.
- **Comparing empty strings seemed free.** `memcmp` was a quarter of that count, and went once no empty slice without a buffer
  was compared. The likely cause is a masked AVX-512 load from an unmapped address.
- **`array::map` in a hot loop** was 23% of a `logfmt` query when the compiler did not inline it.
- **Keeping freed memory** did nothing for writes: 248,000 lines a CPU-second with mimalloc's purging on and off, although
  zeroing new pages is the largest single cost (18 to 26%) of a short run.

## Writes

Lines a CPU-second, flat out, 2M lines, side by side. VictoriaLogs' figure includes its forced merge. Treering's lacks its last
flush and all compaction, which cost about 1.6 µs a line more in `log_stages`.

| | Treering | VictoriaLogs |
| --- | --- | --- |
| Loki push, protobuf, 900 lines a request | 248,000 | 51,000 |
| OTLP/HTTP, gzip | 96,000 | 30,000 |
| OTLP/gRPC, gzip | 98,000 | |
| Loki push, JSON, real logs, 2,000 lines a request (no forced merge) | 367,000 | 169,000 |
| The same, 10 lines a request (100,000 lines, none flushed) | 37,000 | 27,000 |

Finding levels without regexes, keeping the order of labels and guessing a template's next piece gave 12% together (129,000 to
144,000 over 4M lines). No function of Treering's own takes much over 6%.

## Not built

- **Sums from the writer.** A count still costs about 150 ns for each unflushed line, on one thread. Sums for whole sections
  would remove that, but a line may be in both the head and a file, so the writer would have to know the reader's file list.
- **Classes across templates.** Rebuilding one line of each class is still the largest part of a count by field.
