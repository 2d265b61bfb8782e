# Recorded samples went with their expired or deleted input

**Found by.** The outside test of tenants and deletions.

**How it showed.** One tenant kept `raw` for a minute, and another deleted it. After a restart both had lost the recorded sums.

**Cause.** Revisions knew only of the floor of a whole tenant.

**Fix.** See [deleting-input-erases-recorded-series](deleting-input-erases-recorded-series.md).

**Test.** `samples_stay_as_they_are_once_their_input_is_gone` has a deletion, a retention and a loss.

**Cost.** As there.
