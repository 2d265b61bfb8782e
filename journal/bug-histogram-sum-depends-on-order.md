# A sum of native histograms depends on the order of shards (open)

**Found by** the outside tests' comparisons with Prometheus.

**How it shows.** If the histograms differ in both schema and zero threshold, the sum's zero bucket can differ between two runs of one query. Count and sum
are equal, and each result is a true histogram of the observations.

**Cause.** Adding widens the zero bucket to the end of a bucket in use, which an earlier addition may have made wider. Prometheus does the same, in its own order of series.

**This is open.** [The check of that lead](promql-leads-checked.md) has an example, and a fix that was not built.

**Test.** `known_issue_a_sum_of_mixed_schemas_and_thresholds_is_the_same_in_any_order` adds three in two orders, and is expected to fail.
