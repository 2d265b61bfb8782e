# `or` gave steps the wrong metric name

**Found by.** The outside test of clients, among 4,107 generated queries that it compared with Prometheus 2.42.

**How it showed.** As a range query, `x > 5 or x * 0` gave one series named `x`. The instant queries at six of its ten steps gave no name.

**Cause.** A series keeps its name until the query ends, with a flag that says to drop it. `merge_duplicates` joined series by their labels
alone, and kept the first one's flag. `label_replace` did the same, and could fail with a false "same labelset".

**Fix.** A series that will lose a label is another series than one that keeps it. One that has no name to lose is not, or
`sum(rate(a[5m])) or vector(0)` would be two series to a subquery. Reading every place that goes by labels showed four more:

- `sum by (__name__)` and `quantile` took the flag of any member for all steps. Members that never share a step are now two groups.
- `count_values by (__name__)` forgot the flag, and so gave a dropped name back.
- `and`, `or` and `unless` with `on (__name__)` matched on dropped names.
- A subquery over metrics that take turns, such as `count_over_time(abs({job="a"})[5m:])` across a rename, failed with "same labelset",
  because its series were joined only if they had been read already. The tester had seen this once.

**Not changed.** Where a named and a nameless series of one metric do share a step, `sum by (__name__)` gives one group. Prometheus by default
gives two, but its own `name_label_dropping.test` demands one. The manual now lists that difference.

**Test.** `crates/promql/tests/scripts/names.test`. Nine of its new evaluations failed without the fix. The expected answers are from reading
the engine of Prometheus 3.14, not from running it.

**Cost.** A subquery whose selector does not name one metric is evaluated on the querier, and holds all its steps there, within
`--query-memory`. Not timed.
