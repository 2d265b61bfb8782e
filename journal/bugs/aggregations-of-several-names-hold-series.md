# Aggregations with one or two results got 422

**Found by** an outside test of clients, with `--query-memory 8MiB`, 60,000 series and 271 steps. No answer was wrong.

**How it showed.** `topk(2, a)`, `limitk(2, a)` and `count_values("v", a)` failed for memory.

**Cause.** Each partial result gathered 512 whole series before it dropped any, whatever their size, and a shard has up to 16.

**Fix.** It gathers at most a 512th of the query's memory. `choosing::they_gather_few_series_at_a_time_if_each_has_many_steps` failed before.

**Cost.** With many steps and little memory, it sorts more often.

**Several metrics at once.** Two kinds still held every series, since their answer depends on whether any two series become equal without their names. Those may lie on different shards, and a group does not tell.

| Query | What the series are needed for |
| --- | --- |
| `sum by (__name__) (count_over_time({job="j"}[5m]))` | [One group or several](../promql-evaluation.md) |
| `sum(max_over_time({job="j"}[5m:1m]))` | [Series that take turns are one](or-gives-wrong-metric-name.md) |

Now the shards send fingerprints: a 128-bit hash of a series' other labels, with each stretch of steps at which it has values. The querier sorts them, and learns whether any series become equal,
and whether those share a step. A stretch takes 28 bytes, where a column takes 8 for each step. The aggregation then runs on the shards. Only a subquery whose series really take turns still holds them,
and one whose series keep their names needs no check.

The price is one more reading on the shards, which was not timed. `an_aggregation_of_several_metrics_holds_none_of_their_series` has both queries, which were expected failures.
`fingerprints_find_the_twins_that_held_series_show` compares 480 random cases with the querier's way.

**A mistake.** The first version overflowed the stack at the deepest nesting that is allowed, since its futures were not boxed. The test of that limit caught it.
