# An import lost the deltas whose claims were refused

**Found by** the outside test of [the fix](import-of-deltas-is-not-exact.md) that brought it.

**How it showed.** 400 pods sent equal deltas on the minute, and the target dropped `instance`. The import said that all were stored, but the sum was short.

**Cause.** An imported delta that lost every attempt was written at its last one, where an equal value passed for a resend. Only a sender's deltas heeded their claims' refusals.

**Fix.** It is refused, and the import names its series and exits with an error.

**Test.** `an_import_counts_the_deltas_that_find_no_millisecond_as_refused` failed before. **Cost.** None.

**Still open.** Such deltas cannot be imported under that rule, although the sums that came before the claims took them all. `known_issue_an_import_takes_any_number_of_merged_deltas` shows it.
Nor can any delta be imported for times that a shorter retention once deleted in the target. The outside script `import-after-expiry-merges-deltas` now gets `too_old` for all 30, as a sender does.
