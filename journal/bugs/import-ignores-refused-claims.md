# An import lost the deltas whose claims were refused

**Found by** the outside test of [the fix](import-of-deltas-is-not-exact.md) that brought it.

**How it showed.** 400 pods sent equal deltas on the minute, and the target dropped `instance`. The import said that all were stored, but the sum was short.

**Cause.** An imported delta that lost every attempt was written at its last one, where an equal value passed for a resend. Only a sender's deltas heeded their claims' refusals.

**Fix.** It is refused, and the import names its series and exits with an error.

**Test.** `an_import_counts_the_deltas_that_find_no_millisecond_as_refused` failed before. **Cost.** None.

## Hundreds of merged deltas

That left such deltas refused, although the sums that came before the claims took them all.

**Fix.** An imported delta tries 48 milliseconds, of which the first eight are a sender's. The 400 pods are now copied exactly.

**Test.** `an_import_takes_hundreds_of_merged_deltas_of_one_millisecond` had 25 of 700 refused before.

**Cost.** Up to 40 more round trips for such a request. A sender that comes later finds that second fuller, and is refused if its eight attempts fail, even for a delta that the import has stored.

## What that left

By calculation, refusals begin at about 800 deltas, and a second has no room for many more than 1,000. `known_issue_an_import_takes_any_number_of_merged_deltas` shows it. Sums took any number, but [doubled late deltas](import-of-deltas-is-not-exact.md).

Nor can any delta be imported for times whose samples the target has lost, to a shorter retention or to `accept-loss`. It gets `too_old`, [as a sender does](deltas-refused-before-a-loss.md): `known_issue_an_import_brings_new_deltas_of_lost_times`.
**No fix was tried.** One seems possible, since an import can see that no sample of the metric lacks its claim. It would have to tell the owner so, and a part of samples has no field for that.

**Both are closed** by [a fence](../fenced-imports.md). Merged deltas are added up, and `an_import_takes_any_number_of_merged_deltas_and_more_that_come_to_the_source_later` copies 6,100 of one millisecond.
Lost times needed no field: an owner stores the claim that it refuses, and the import goes by the claims that it reads back. The tenant's count of `too_old` still rises by those.
