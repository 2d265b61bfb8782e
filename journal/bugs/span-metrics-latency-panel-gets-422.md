# A latency panel over 400 spans got 422

**Found by** the outside test of queries.

**How it showed.** The usual `histogram_quantile` over an hour needed more than 204 MiB.

**Cause.** Every derived series was built in full before any was aggregated.

**Fix.** Series are built an eighth of the query's memory at a time, and each such table replies as a shard does.

**Test.** `a_latency_panel_holds_only_a_few_of_its_series_at_a_time`, which failed before.

**Cost.** None.
