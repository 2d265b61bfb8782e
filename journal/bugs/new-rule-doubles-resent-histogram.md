# A histogram that was retried after a new rule doubled in series that the rule left alone

**Found by** the outside test of the fixes to writes.

**How it showed.** Two replicas' delta histograms were stored. A rule then merged only their buckets, and both were retried. `_count` summed to 30 for 20.

**Cause.** A point moved as a whole if it lost any of its claims, even in the series where it already had its millisecond.

**Fix.** Each claim moves only its own series. A point from before cluster version 4 still moves as a whole, as 0.5.0 placed it.

**Test.** `a_histogram_that_is_retried_after_a_new_rule_on_its_buckets_counts_once` failed before.

**Cost.** Under such a rule, a point's series can lie up to a second apart. The series that the rule does change are [stored under both rules](retry-across-drop-labels-doubles.md).
