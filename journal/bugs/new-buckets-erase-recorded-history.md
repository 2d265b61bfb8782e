# New buckets erased an objective's recorded history

**Found by** an outside test.

**How it showed.** A rule recorded the calls under 0.3 s. The objective moved to 0.25 s, so the buckets and the rule were edited alike. After the next restart, or one late span, the former rule's samples were gone.

**Cause.** Rules had versions by time, and `span_metrics` had none. The former rule was checked against the new buckets, found no `le="0.3"`, and its samples were withdrawn.

**Fix, test and cost.** As for [turning span metrics off](span-metrics-off-erases-recorded-samples.md). The test changes the buckets first.
