# An OTLP gauge shared a series with a histogram's bucket

**Found by** a reading of the journal, and shown on one node. 0.3.0 has it too.

**How it showed.** Histogram `jobs` and gauge `jobs_bucket` with the attribute `le="+Inf"` came from one source and scope. Their samples were one series. A summary and
a gauge with the attribute `quantile` have the same labels too.

**Cause.** [Spellings](stream-id-counts-twice.md) were compared for `_count` and `_sum`, but not for the series that add a label.

**Fix.** Those have one more key, without that label. A gauge that has the label itself looks up the same key, and the kind that came second is marked.
Only the kind is compared there. A whole spelling would differ between a gauge's own bounds, such as `0.5` and `"+Inf"`, and mark them.

**Test.** `translation::a_gauge_that_is_named_like_a_bucket_or_a_quantile_stays_apart`, which failed before the fix.

**Cost.** A histogram or summary takes three entries, where it took two.

**Replaced** by [translating with no state](../otlp-names.md).
