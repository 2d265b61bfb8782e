# Evaluating TraceQL

## The problem

A TraceQL operator may need a whole trace, and a trace's spans are routed by their own start times, so one trace can lie in
several epochs, files and heads. The answer must not depend on any of that. The best peer searches 10M spans in 86 ms on 12
cores, which is 100 ns of CPU for a span, so gathering every trace for every query was never affordable.

## What was chosen

**Two kinds of program.** A pipeline of filters, `||`, `by` and `select` judges each span alone, and becomes one condition
over columns. Only aggregates, `&&`, structure and trace-level intrinsics ask the reader for whole traces. Traces Drilldown
puts `nestedSetParent < 0` in nearly every query, so that is rewritten as "has no parent id", and needs no tree. On 10M spans
a quantile over roots then takes 194 CPU-ms, against 1,751 for a query that gathers most traces.

**A test runs once per distinct value.** Columns arrive as codes, and a test of one column is remembered by code, so a
regular expression costs a table look-up per span.

**Search in two rounds.** The first round returns only ranked ids, and the second reads the winners whole. One round would
save a trip between nodes, but each of 48 shards would then look up its own 20 traces, to have 940 of the 960 thrown away.
That was decided on this arithmetic; the one-round form was not built.

**A search has one right answer.** Tempo returns whichever traces it meets first. Here they are ranked by their newest
returned span, which no layout changes. That made it possible to demand byte-equal replies from one epoch and from five,
and it tells a scan when to stop. Exemplars are drawn by least span id for the same reason.

**Structure by intervals.** Marking a trace's tree once per operator is linear, but `{} | by(span:id) | {} >> {}` runs the
operator once per set, which is quadratic. With nested set numbers an operator costs k log k in the sizes of its operands.
The numbering walks without recursion, and cuts a cycle where a climb meets itself.

**Sparse tallies.** The shared evaluator's accumulators are dense, one slot per step. A batch of spans touches few steps and
up to thousands of groups, so each batch in flight would have held groups x steps. Tallies here are sparse, and become dense
series once, on the querier, where the shared `topk` takes over.

## What was wrong at first

- Grouping hashed a key per span. `memcmp` and the loop around it were 36% of the profile of a `rate` by service. Building a
  dense number per span, a column at a time, took that query from 1,381 to 1,063 CPU-ms on 10M spans.
- Either side of `A >> B` looked like a valid prefilter, and the rarer would be faster. But A may start before the range, so
  only the side that is returned is safe. `{ name = "absent" } >> { kind = client }` therefore gathers most traces. Looking
  for A at all times, or bounding a trace's length, would fix that, and neither is built.
- Counting the parser's recursion does not bound the tree: chains of `+` grow it in a loop, and nested chains reach a depth
  of 8,000 under a limit of 128. Trees are measured as they are built, and `&&` and `||` are lists.
- Aborting a task does not stop a batch that is being evaluated, and a long query over many events and links can take minutes
  on one. Loops now ask whether anybody still waits.
- A fixed number of batches in flight can pass the query's memory limit where fewer would succeed. The width now follows the
  size of the batches seen.

## Stopping early

Units come newest first, but those of one slice of time differ by key, and overlapping files make a slice eight files or
more. So even `{}` read most of the data to find its 20 traces. A search now first reads the newest sixteenth of that slice,
and goes on only if that was not enough. CPU-ms on 10M spans, both builds run at the same time on a busy machine:

| Query | Whole slices | Sliver first |
| --- | --- | --- |
| `{}` | 827 | 29 |
| Errors with a status code of 500 or more | 684 | 78 |
| One service's slow spans | 172 | 202 |
| An absent value | 492 | 560 |
| A structural query with few matches | 471 | 652 |

A miss pays for the sliver twice. That was accepted, because Explore and Drilldown open with queries that match plenty. It was later
replaced: see [span-search-speed.md](span-search-speed.md).

## `compare` cannot be both exact and unbounded

The exact top values of an attribute need all of its values, and request ids have one per span. Tempo keeps the top few of
each job, so its counts depend on the jobs. Here a field with over 2,000 values gets totals and an explicit marker. The
number of distinct values does not depend on the layout, so neither does the answer.

## Tempo as an oracle

The first comparison agreed on 445 of 500 searches, which looked like many faults here. A plain model of the language,
written apart from the engine, agreed with the engine on every generated query. The differences fell into five causes
(listed in `docs/compatibility/tempo.md`). The reset of `sum_over_time` and the merge behind `&>>` can be read in Tempo's
source. The other three are inferred from which queries differ: Tempo evaluates on what its prefilter happened to load.
None was copied, since a user of a wrong answer is not served by the same wrong answer.

## Small cases and conformance, at `025adb94`

- **Metrics count spans,** each once, as in Tempo. A field of events or links has the value of the one that the filter matched, or else of the first that has it.
  Several such fields that are grouped or summed together come from one: the first that has the most of them.
  A span whose operand is not a number is left out, so `sum_over_time(name)` has no series.
- **`compare`** counts span and resource attributes, the name, kind, status and message, the root's name and service, and
  the instrumentation's name and version. Its top values are exact. A field with over 2,000 values on one side gets
  totals and a `__meta_error="__too_many_values__"` series instead.
- **The root** is the earliest span with no parent id, and no `child_of` link (`opentracing.ref_type`) into its own trace.
- **Broken traces.** Structural operators follow parent ids wherever they lead, and a cycle is cut at one span. A span with
  no path to a root has nested set numbers of 0.
- After `topk` or a comparison, a query of over 4M spans shows fewer exemplars.

Jaeger's model has no place for some of OTLP's values, so they become tags:

| Value | Tag |
| --- | --- |
| An event's name, where one of its attributes is named `event` | `otel.event.name` |
| A link's attributes and trace state | `otel.link.<position>.<key>` on the span |
| Counts of what the sender dropped | `otel.dropped_attributes_count`, `otel.dropped_events_count`, `otel.dropped_links_count` |
| A `service.name` that is not text, a number or a boolean, or a second one | Stays among the process's tags |
| A map in which a key stands twice | A JSON array of objects, one for each pair |
| A span's trace state | `w3c.tracestate` |

| Check | Result |
| --- | --- |
| Tempo 3.0.3's examples: valid, unparsable, invalid, unsupported | 200 of 200, 62 of 62, 66 of 66, 25 of 25 |
| Jaeger 2.20's storage fixtures, through both of its APIs | 25 of 25 queries; 32 of 32 traces come back unchanged |
| Generated queries, against a plain model, and one epoch against five with resent spans | 300 of 300, each as a search, two metrics queries and a tag look-up |

With `TEMPO_URL` and `TEMPO_OTLP_URL` naming an empty Tempo, the test `peer` sends both the same spans and queries, and
fails on a difference that has none of the causes below. Against Tempo 3.0.3, 464 of 500 searches were equal, and so were
390 of the 464 metrics queries built on those.

| Queries | The query has | Tempo | Treering |
| --- | --- | --- | --- |
| 45 | `sum_over_time` of an attribute that some spans lack | Such a span resets the sum | Skips the span |
| 36 | Several conditions on events | Ties them to one event in some plans, and not in others | One event must meet them all |
| 21 | A field that is both tested and measured or grouped by | Can lose its value where the test failed | Always has its value |
| 5 | `&>>` or `&<<` | Misses or adds spans in branching traces | Returns every related span of both sides |
| 3 | An alternative that tests no field, as in `{ true \|\| .a = 1 }` | Drops spans that match only that alternative | Returns them |
