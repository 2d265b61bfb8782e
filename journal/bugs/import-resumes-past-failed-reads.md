# A stopped import named a start past what it had failed to copy

**Found by.** An outside test of the operator's tools.

**How it showed.** A Prometheus 2.42 was restarted during an import. The import stopped and named a `--start`. The run from there said "All samples are stored.",
and 240 to 480 of 20,160 samples were missing.

**Cause.** The source answers 503 while it stops. The [reader of chunks](import-drops-native-histograms.md) took any answer for a fault of that one metric, and went on.
Failed reads are summed up only at the end, which a stop never reaches, and a stop named the hours that it was in. Refused writes, from any source, were hidden in the same way.

**Fix.** A stop names the first two hours that had a failed read or a refusal.

**Test.** `a_stopped_import_goes_on_from_the_first_times_that_it_did_not_copy_whole` failed before.

**Tried, and undone.** 429, 502, 503 and 504 also stopped the import at once. An outside test of that found that a proxy's 504 for one large metric then stopped every run
at the same place, with 0 of 1,800 other samples copied. The advice is right without it.
`an_import_goes_past_a_metric_that_a_proxy_gives_up_on_and_still_names_its_times` failed with it.

**Cost.** After a refusal that will stay, such as of samples past the retention, the advice repeats hours that need no repeating. They count once.
