# A rename that changes labels too leaves a gap (open)

**Found by** the outside test of the fixes of rules.

**How it showed.** One load renamed a group and changed a label of its rule. In 18 of 30 groups, a sum over the metric was empty for up to 6 s of a 10 s interval, and running totals began again.

**Cause.** The new name gives the group other times. The old series ends at its own next time, which can be before the new one's first. Only a series with the same labels is left to a successor.

**No fix was tried.** The old version would have to leave its ends to a successor that comes later. The two changes leave no gap if they are loaded an interval apart.

**Test.** `known_issue_a_rename_that_changes_labels_too_leaves_no_gap` is expected to fail.
