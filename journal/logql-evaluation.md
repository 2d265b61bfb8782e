# LogQL: do as little as the query allows

## The problem

Read literally, a LogQL metric query makes a label set for every line, a series for every label set and a window of
samples for every step, and then sums nearly all of it away. Grafana's commonest queries (`sum by (…) (count_over_time(…))`)
need none of that. Run literally, a count by service of 5 million lines costs 3.3 CPU-seconds, about as much as parsing them.

## What was built

- **Panes.** The edges of all windows cut time into at most two panes a step. A sample is added to one pane, shards merge
  panes, and a two-stack slide gives each window in constant time, whatever the ratio of range to step. Only quantiles and
  `rate_counter` keep samples. Keeping samples for everything, as the PromQL kernels do, was not built: at 16 bytes a line,
  a count of 70 million lines would pass the default memory limit.
- **The outer grouping moves inside** for sums of counts, and for `min` of `min` and `max` of `max`. Parsers then keep only
  the labels that are read, and stop when they have them.
- **A ladder of work per stream.** If its labels settle the outcome, the index's counts are taken and no block is read. If
  metadata matters too, the pipeline runs once per distinct metadata in a pane. Otherwise it runs per line, on an arena.
- **Filters go to storage**: substrings exactly, and a regular expression's or a pattern's literals as a first test.
  `| json | a="v"` demands that `v` is a stored label, or is in the line, or that the line has an escape that could spell
  it. Without the last clause `"\u0065rror"` is lost, so the generated lines include it.
- **A limit is a shared bound in time**, which ends runs and skips blocks. Ties are broken by content, so that the cut does
  not depend on the layout.

## Measured

5 million generated lines of about 240 bytes, in 8,977 streams of 300 services over 2 hours, on one warm node. The figures
are the server's CPU milliseconds per query, as the mean of 2 or more runs. The 32-core machine was shared and overloaded:
repeats differed by up to half, and by 8 times while the node was still compacting. Wall times are left out for that reason.

A leading `| line_format "{{__line__}}"` turns the planning off without changing the answer, which gives the other side of
each trade-off, and a test that the two agree. It also copies each line, so it overstates the gain somewhat.

| Query, by the minute | Planned | Not planned |
| --- | --- | --- |
| Count by service | 148 | 3,325 |
| Count of a phrase | 178 | 2,800 |
| `logfmt \| status="504"`, against `status=~"504"`, which has no prefilter | 2,203 | 4,243 |

Against VictoriaLogs on the same lines, with each query written in its own language. These answers were not compared with
each other; the benchmark's audit found both stores complete.

| Query over all streams | Treering | VictoriaLogs | Ratio |
| --- | --- | --- | --- |
| Newest 100 lines with a phrase | 42 | 703 | 17 |
| Newest 100 lines | 56 | 286 | 5.1 |
| Count of a phrase, by the minute | 178 | 1,492 | 8.4 |
| Count by service, by the minute | 148 | 783 | 5.3 |
| Count by service, one window | 33 | 36 | 1.1 |
| `logfmt`, one field equal to a value | 2,203 | 4,890 | 2.2 |
| Count by a `logfmt` field | 4,485 | 6,265 | 1.4 |
| Count by a JSON field | 3,665 | 4,785 | 1.3 |
| Count of a word in any case | 2,563 | 3,047 | 1.2 |
| Count by `detected_level`, by the minute | 539 | 259 | 0.5 |

The last row flatters VictoriaLogs, which has no such label and so makes one group. These are the figures of the first version.
[log-speed.md](log-speed.md) has what was done about the five rows that missed the goal of twice its speed.

## Wrong guesses, and what was not used

- **Naming a field seemed free.** Turning every key into a label name, only to find it unwanted, was 15% of a grouped
  `logfmt` query. A test of the key's first byte now comes first.
- **Loki's scripts seemed enough for the parsers.** A comparison with a real Loki differed on 20 of 1,022 queries. One cause
  was a real fault: `json a="b"` gave up at an earlier value such as `NaN`. Another was keeping fields of an object that was cut
  short. Of the 5 that remain, 3 are places where Loki will not extract a name twice, and 2 are a stricter check of matches.
- **No JSON library.** Loki keeps the fields before a fault, accepts raw control characters and keeps numbers as written,
  and each of these shows in answers. The scanner is under 200 lines.
- **Go's templates are interpreted here**, so that values can borrow from the line and each line's work can be bounded.
  Labels can share one long value, so the bound counts their total length as well as the arena.
- **`logos` 0.15 does not back out of a partial match.** With `--strict` as a token, `1--1` failed to lex. Flags are now
  recognised by the parser.

## Conformance, at `025adb94`

`cargo test -p treering-logql` sends everything through the HTTP router to the real storage engine. Four layouts must
give the same answers: unflushed, flushed, compacted, and spread over four epochs with every write sent twice.

| Check | Result |
| --- | --- |
| Loki's `logqltest` scripts, at commit 65e30f8 | 1,095 of 1,095 evaluations pass in each layout. None is excluded. |
| Loki's benchmark queries | All 89 run. |
| 400 generated queries in each layout, and 400 with and without filtering in storage | Equal answers. |
| 1,022 generated queries and templates against a Loki server, if `LOKI_URL` names one | With a Loki built from its main branch, 1,017 are equal. The other 5 show the differences in matching and in parsing again that are listed above. |
| The requests of Grafana's data source and of Logs Drilldown | Replayed as read from their source, with the replies asserted. The data source has also been run, and Drilldown has not. |

- No value is lost to a name that is taken. Where `a.b`, `a_b` and a nested `a`, `b` all become `a_b`, or `x_extracted` exists
  already, each further value gains another `_extracted`. Loki keeps one. Past 64 keys of one name, the line gets an `__error__`.
  As in Loki, a name that the stream, the metadata and the line all have shows the metadata only without a parser.
- `__error__=""` removes only the errors of the stages before it. Loki 3.5 can also remove those of a label filter that follows it.
- A template's `title` gives another capital for a digraph such as `ǆ`.
- `patterns` are found from one line of each stored template. Words with digits, and places where more than 3 words occur, become `<_>`.
