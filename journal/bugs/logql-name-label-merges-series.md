# LogQL merged series that differ in `__name__`

**Found by.** The outside test of clients.

**How it showed.** Lines had a JSON field `__name__` with three values. `sum by (__name__) (count_over_time({app="a"} | json [1m]))` gave
one series of 30, and not three of 10.

**Cause.** LogQL used `Grouping::Without([])` for "exactly these labels". That is PromQL's `without`, which also drops the metric name.

**Fix.** `Grouping::Except` drops only what it lists. Range aggregations, volumes and vector matching use it. A vector aggregation's `without`
still drops `__name__`, because Loki's evaluator does.

Making `Without` itself keep the name, with PromQL listing `__name__`, was shorter. But a querier of the previous release would then get wrong
groups from an upgraded worker. So tasks are sent as before, and the worker converts. While old nodes remain, they still merge such series.

**Test.** `a_label_called_name_tells_series_apart_as_any_other`, which failed without the fix.

**Cost.** None.
