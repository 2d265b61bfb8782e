# A group that skipped times resolved an alert that held

**Found by** random renames, edits and outages in simulated time.

**How it showed.** An alert with `for` began and fired while its group was behind. The group then left out times, resolved the alert, and began its `for` again.

**Cause.** A group that is behind looks for new alerts at the present, but keeps those apart from its stored state. Only the times that it left out would have shown when the alert began.

**Fix.** At the first time after a gap, an alert that holds takes its start from those looks.

**Test.** `an_alert_that_began_in_times_which_are_skipped_goes_on_firing`, which failed before.

**Second fix.** An outside reading of that fix found that an alert which no longer held, but which `keep_firing_for` kept, was still resolved early. It is now taken from those looks too.
`an_alert_that_fired_only_in_skipped_times_keeps_firing_as_its_rule_says` failed before.

**Third fix.** An outside test of that fix had an alert hold twice around the skipped times. It was resolved at 233 s and not 810, and at 301 and not 370. A stored alert's older end was kept,
and one that held again after the gap was not taken over. Every alert that had fired by the end of the gap is now taken over, with the later of the two ends. `so_does_one_that_held_before_or_after_them_too` failed before.

**Cost.** None. A group that also moves to another node before that time still begins `for` again, since those looks are not stored.
