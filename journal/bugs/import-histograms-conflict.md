# Imported histograms conflicted with the same ones sent live

**Found by.** The outside test against the specifications.

**How it showed.** `treering import` failed on native histograms that Prometheus had also sent by remote write.

**Cause.** A repeat had to match bit for bit. Prometheus sends no reset hint, and makes one up when it reads a chunk. It also pads a histogram with
the empty buckets of its chunk's layout, and stores a stale marker as a histogram.

**Fix.** Two histograms are the same if they differ only in those ways. A gauge still differs from a counter. The first is kept, bit for bit.

**Test.** `late::a_histogram_is_a_repeat_whatever_it_says_of_resets_but_not_as_a_gauge` and
`a_histogram_is_a_repeat_with_the_empty_buckets_that_prometheus_pads_it_with` failed before the fix. The padding and the marker follow
Prometheus's source, and were not tried against a running one.

**First attempt.** Leaving out only the hint passed the case that was found, whose source is a stand-in with one bucket.

**Cost.** Two histograms that are not the same bits are decoded to be compared.
