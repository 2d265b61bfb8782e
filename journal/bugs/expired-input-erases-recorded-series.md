# A retention by selector erased or lowered recorded samples

**Found by.** The outside test of rules and alerts.

**How it showed.** Raw series were kept briefly, and their sums for 30 days. After a restart the sums were gone, or had only the input that was left.

**Cause.** Revisions knew of no selector's cutoff.

**Fix.** See [deleting-input-erases-recorded-series](deleting-input-erases-recorded-series.md).

**Test.** `samples_stay_as_they_are_once_their_input_is_gone` has a deletion, a retention and a loss.

**Cost.** As there.
