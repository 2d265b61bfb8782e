# A histogram point with no value and no bounds leaves its buckets for five minutes (as in Prometheus)

**Found by** the outside test of suspected bugs.

**How it showed.** A point had only its time and the flag for no recorded value. `_count`, `_sum` and `+Inf` ended, and the finite buckets showed for five more minutes.

**Cause.** The point does not name those series.

**Not changed.** Prometheus's translator also writes markers only for the bounds that a point lists, so the answers agree. To end the others, a gateway would have to read the stored buckets, and a point's samples would then depend on the order of arrival.
Refusing the point would leave all its series alive. The manual now says which series end.

**Test.** `known_issue_a_histogram_point_with_no_value_and_no_bounds_ends_every_bucket` is expected to fail.

A second reading of that translator agrees: its one loop over buckets runs over the point's own bounds. No Prometheus with an OTLP receiver was run.

**No fix was tried.** It would have to differ from Prometheus, whose stale markers the manual promises. A summary's quantiles stay in the same way.
