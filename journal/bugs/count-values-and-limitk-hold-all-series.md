# `count_values`, `limitk` and `limit_ratio` got 422 for series that they did not return

**Found by** a lead from the outside tests, and shown by a test of the engine. 0.3.0 has it too.

**How it showed.** With 40,000 series, 301 steps and 64 MiB, `limitk by (zone) (2, m)` failed for memory. The manual says that an aggregation needs memory only for its groups.

**Cause.** These three brought every series to the querier first.

**Fix.** They shrink on the shards, as `topk` does. A group of `count_values` is as large as a series, so a shard begins no more groups than it has series, and passes on
the other values as they are. Otherwise values that all differ would take more memory than before. A node of 0.3.0 cannot decode these tasks, so the querier then asks for all series.

**Tests.** `choosing::they_answer_where_their_series_do_not_fit`, which failed before the fix, and `shards_give_what_the_querier_does`.

**Cost.** Such a query runs twice if it meets a damaged file, or a node of 0.3.0.

**The limit.** Each distinct value takes a column of all steps, so `count_values` of counters over a long range can still get 422. Those are the groups that it returns.
`quantile` has [a fix of its own](quantile-holds-all-points.md).
