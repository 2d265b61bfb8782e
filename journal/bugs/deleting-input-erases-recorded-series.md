# Deleting a series erased what rules had recorded of it

**Found by.** The outside test of rules and alerts.

**How it showed.** After `delete_series` on `raw` and a restart, `sum(raw)` had lost all its recorded samples of the last 65 minutes.

**Cause.** A revision withdrew whatever it could not reproduce, and so took erased input for input that never was. Its only guard was a floor of retention, which it guessed before the read.

**Fix.** An evaluation that would change a recorded time is followed by a look at the policy and at the databases that the group reads. The time stays as it is if its window touches a retention,
a deletion or a database's mark of a loss. Selectors that contradict the rule's do not count. If the look brings news or fails, the times are evaluated again with no recorded one changed, and are revised later.

A deletion or a loss happens once. So it concerns only the times before the group noticed it, which the checkpoint keeps. The group then evaluates its last 65 minutes again, and a time that is still right
may be revised from then on. That is how the deletion of `{pod="z"}` stops no revision of a rule that never read that pod.

A time whose input has both lost and gained records stays as it was. What the rule would give over all of them can no longer be computed.

**What did not work.** The first plan was to end a repair's mark at the horizon, and to go by `Changes::removed_below`. On paper that moves on with each later write, and so would have stopped revisions for the rest of the epoch.
Dropping the unsafe revisions after they had been worked out would also have dropped the series' stale marker, so the choice is made inside the reconciliation.

**Test.** `samples_stay_as_they_are_once_their_input_is_gone` failed before. `late_records_revise_the_times_after_a_removal_even_across_a_restart` and `the_removal_of_other_series_keeps_back_no_revision` check that no more is kept than need be.

**Cost.** One more survey of the group's databases for each batch of rules that revises a sample, and one more evaluation of 65 minutes after each deletion. Neither was measured. Checkpoints gain a field that 0.5.0 ignores.
A rule whose window reaches past a `retention_series` that may select its input is not revised.
