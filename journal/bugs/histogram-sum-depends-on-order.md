# A sum of native histograms depended on the order of shards

**Found by** the outside tests' comparisons with Prometheus.

**How it showed.** If the histograms differ in both schema and zero threshold, the sum's zero bucket can differ between two runs of one query. Count and sum
are equal, and each result is a true histogram of the observations.

**Cause.** Adding widens the zero bucket to the end of a bucket in use, which an earlier addition may have made wider. Prometheus does the same, in its own order of series.

**Fix.** An aggregation keeps a sum for each threshold, and adds those up at the end, the lowest first. A shard's reply has the whole sum where a node of
0.3.0 reads it, and the separate ones after its end, so an upgrade still rolls. `sum_over_time` adds in order of time, as before.

**Test.** `a_sum_of_mixed_schemas_and_thresholds_is_the_same_in_any_order` queries three such histograms in 24 placements, and gave different answers before the fix. It
replaces a test of the bare addition, which still follows Prometheus's.

**First attempt.** It kept a sum for each schema too. The outside test of that change found that a dashboard over OTLP's histograms, whose SDKs choose a schema for each series, then
got 422 from 400 steps, where 1,400 had fitted. With one threshold the order never mattered. `terms_of_many_schemas_take_the_memory_of_one_sum` failed with it.

**Cost.** A group with several zero thresholds holds and sends a sum for each.
