# One histogram with a NaN zero threshold failed every query of its metric

**Found by** the outside test of metrics. The write got 204, and then even `count(latency)` failed.

**Cause.** The gateway refused a threshold below 0, which NaN is not. The evaluator refused NaN, with reason: adding two
histograms widens thresholds until they are equal, which NaN never is.

**Fix.** Remote write and OTLP refuse that sample as `malformed`. One that is already stored is read with a threshold of 0, so
its count, sum and buckets are as sent. Leaving it out of answers would have hidden an acknowledged sample. The evaluator's only
other refusal, an unknown schema, was already the gateway's too.

**Tests.** `a_histogram_whose_zero_threshold_is_not_a_number_refuses_only_itself` in `ingest`, and
`a_stored_zero_threshold_that_is_not_a_number_has_no_width` in `promql`.

**Cost.** None.
