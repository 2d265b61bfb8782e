# Aggregations with one or two results got 422 (fixed, but for several metrics at once)

**Found by** an outside test of clients, with `--query-memory 8MiB`, 60,000 series and 271 steps. No answer was wrong.

**How it showed.** `topk(2, a)`, `limitk(2, a)` and `count_values("v", a)` failed for memory.

**Cause.** Each partial result gathered 512 whole series before it dropped any, whatever their size, and a shard has up to 16.

**Fix.** It gathers at most a 512th of the query's memory. `choosing::they_gather_few_series_at_a_time_if_each_has_many_steps` failed before.

**Cost.** With many steps and little memory, it sorts more often.

**Still open.** Two kinds hold every series, since their answer depends on whether any two series become equal without their names. Those may lie on different shards, and a group does not tell.

| Query | What the series are needed for |
| --- | --- |
| `sum by (__name__) (count_over_time({job="j"}[5m]))` | [One group or several](../promql-evaluation.md) |
| `sum(max_over_time({job="j"}[5m:1m]))` | [Series that take turns are one](or-gives-wrong-metric-name.md) |

No fix was tried. Each has a test in `choosing.rs` that is expected to fail.
