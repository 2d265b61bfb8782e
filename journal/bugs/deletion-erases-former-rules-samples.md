# Deleting a series erased what a rule had recorded of it before an edit

**Found by** the [outside check of imports and rules](../outside-check-imports-and-rules.md). a3b33d0d has it too.

**How it showed.** A rule recorded `sum(m)` as 1,001, and was then edited or deleted. After a deletion of one of `m`'s series, its samples were 1, although the deletion's reply had named the rule as frozen.
With all input gone, they were withdrawn.

**Cause.** Which times have [lost input](deleting-input-erases-recorded-series.md) follows from how far a rule reads before and after each time, and that is measured from the query of a batch of times.
A former rule's batch runs on to the present, but its query stops at the rule's end. So the rule seemed to read only records that were older than its time by the whole stretch since its end,
and the first times after a deletion's start passed for untouched. The tests' deletions all began at the start of time, which hid that.

**Fix.** The reach is measured against the times that were evaluated, which `Version::times_in_span` gives.

**Wrong guesses.** It first showed after a restart, so I suspected the checkpoint, and nine runs with restarts found nothing. The restart had only put the evaluation later.
What matters is that the rule has been over for longer than the deletion reaches back before a sample.

**Test.** `a_former_rules_samples_outlast_a_deletion_that_begins_just_before_them` failed before, with all of the rule's samples gone.

**Cost.** None is known. Samples that were rewritten stay so.

## Subqueries

The same measure had a second fault. A subquery reads only at multiples of its step, so the reach that one batch shows can be short by a step at either end. `max_over_time(sum(raw)[2m:1m])`, recorded every 2 s, lost up to 25 samples
to the deletion of one input sample, also as a current rule. The reach is now widened by the steps of the rule's nested subqueries, so a removal freezes up to that much more at each end.
`samples_outlast_the_input_that_a_subquery_read_at_its_steps` fails without that.

Which times a late record revises still goes by the widest reach that the evaluator has seen. By reading, that can be short by a step until it has run for one.
`a_late_record_revises_all_times_that_a_subquery_shows_it_at_just_after_a_restart` tries four moments of a step, with and without a negative offset, and passes with no change. The likely reason is that a revision is a write too, which has the times next to it checked in turn.
A record that changes only the times past the short reach would start no such chain. That was not shown. Widening the reach by a step was written, and left out for want of a test that fails.
