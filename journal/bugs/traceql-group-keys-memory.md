# Queries copied a shared value for each span before counting it

**Found by** the outside test of the guards. `{} | rate() by (resource.big, span:id)` over 1 MB of spans took 2.4 GiB.

**Cause.** A batch holds each value once, and is counted so. Its result copied the value for each group, and was counted only when merged.

**Fix.** A batch's result is counted as it is built, and stays counted until it is merged. Going through the other results showed seven more.
`a_value_that_many_spans_share_is_counted_before_it_is_copied_for_each` (`traceql/tests/memory.rs`) has values of 200 kB and a limit of
32 MiB, and allows 100. Before the fix it measured:

| Request | Copied | MiB |
| --- | --- | --- |
| `rate() by (resource.large, span:id)` | Each group's key | 385 |
| 2,000 quantiles by a large label | Each series' labels | 2,228 |
| Two `by` stages, in a metrics query and in a search | Each span set's attributes | 383 and 459 |
| Any search | Each trace's root and services | 1,934 |
| Values of an event's attribute, under a condition | Each event's value | 191 |
| A trace in Jaeger's model | The scope, for each span | 589 |
| Jaeger's dependencies | Each pair of services | 967 |

Found by reading, with no case of their own: `compare`, the tree of JSON for a span with a very long array, and the 2,048 spans that a look-up
by id turned into OTLP at once, whatever their size.

**Cost.** These get 422 past `--query-memory`, and some of them used to be answered.
