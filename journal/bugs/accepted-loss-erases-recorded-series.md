# Giving up a file of lines erased sound recorded samples

**Found by.** The outside test of the archive and of repairs.

**How it showed.** `accept-loss` printed only lines. Within seconds the samples that a rule had counted from them were gone too.

**Cause.** A repair marks all times as written, which the group took for late records.

**Fix.** See [deleting-input-erases-recorded-series](deleting-input-erases-recorded-series.md).

**Test.** `samples_stay_as_they_are_once_their_input_is_gone` has a deletion, a retention and a loss.

**Cost.** As there.
