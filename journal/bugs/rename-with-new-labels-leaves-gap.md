# A rename that changes labels too leaves a gap

**Found by** the outside test of the fixes of rules.

**How it showed.** One load renamed a group and changed a label of its rule. In 18 of 30 groups, a sum over the metric was empty for up to 6 s of a 10 s interval, and running totals began again.

**Cause.** The new name gives the group other times. The old series ends at its own next time, which can be before the new one's first. Only a series with the same labels is left to a successor.

**Fix.** The successor also ends those series with its first samples if that is later, by under 5 minutes, and the old version leaves them to it. A new interval had the same gap.
It holds only for the successor's likeliest predecessors, if no rule that is as likely comes sooner, and for series that no other rule's labels allow.

**Found on the way.** Labels that went from A to B and back within 10 s showed both series, since B left A's to the rule that came after B's own end.

**Tests.** `new_labels_leave_no_gap_although_their_group_gets_other_times` failed before. `a_series_waits_for_no_namesake_that_has_not_replaced_it` guards the other side.

**Cost.** If one load removes a rule and adds an unrelated one of the same metric, the first one's series can show until the second one's first time.
Where several groups record one metric and all change alike, nothing tells which replaces which, and the first new rule ends all the old series.
