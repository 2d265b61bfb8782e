# A shorter `query_offset` left a hole, and so did a long stop

**Found by** an outside test.

**How it showed.** A group's offset went from 90 minutes to none. About 25 minutes had no samples, and the rule was `ok`.

**Cause.** A version that its checkpoint did not know began 65 minutes back at most. That guess served for versions that are long over, and for a lost checkpoint.
A stop that outlasted the backfill lost its checkpoint too, and so got 65 minutes where the manual gives 120 intervals more. Times that were too old to backfill were dropped in silence.

**Fix.** A version that had not ended by the checkpoint, and that the checkpoint lacks, begins at its own start. After a long stop the checkpoint is sought at any age.
Whatever is too old to backfill becomes a [hole](series-limit-leaves-recorded-hole.md), which the rule's health names for a day.

**Tests.** In `holes`: `a_shorter_offset_leaves_out_no_time`, `times_that_are_too_old_to_be_backfilled_are_named_by_each_evaluator` and `a_stop_that_outlasts_the_backfill_is_filled_as_far_as_that_goes_and_named`. All failed before.

**Cost.** After a stop of over 65 minutes and 120 intervals, recording rules are `err` for a day, though they record. `treering_rule_failures_total` does not count that.
