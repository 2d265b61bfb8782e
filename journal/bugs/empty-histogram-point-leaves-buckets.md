# A histogram point with no value and no bounds leaves its buckets for five minutes (as in Prometheus)

**Found by** the outside test of suspected bugs.

**How it showed.** A point had only its time and the flag for no recorded value. `_count`, `_sum` and `+Inf` ended, and the finite buckets showed for five more minutes.

**Cause.** The point does not name those series.

**Not changed.** Prometheus's translator also writes markers only for the bounds that a point lists, so the answers agree. To end the others, a gateway would have to read the stored buckets, and a point's samples would then depend on the order of arrival.
Refusing the point would leave all its series alive. The manual now says which series end.

**Test.** `a_histogram_point_with_no_value_ends_only_the_buckets_that_it_lists` holds this, and that a point which repeats its bounds ends them all. It replaces an expected failure.

A second reading of that translator agrees: its one loop over buckets runs over the point's own bounds. A third, of `addHistogramDataPoints` at Prometheus's commit `002042c9`, found that the loop also needs a count for each bound, as ours does. No Prometheus with an OTLP receiver was run.

**No fix was tried.** It would have to differ from Prometheus, whose stale markers the manual promises. A summary's quantiles stay in the same way.
