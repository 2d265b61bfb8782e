# A group that fell behind left holes in its series

**Found by** comparing the guarantees with the manual, and then shown in simulated time.

**How it showed.** Reads took 3 s for 100 s, in a group of 2 s. Its series lacked most of those times for good. So did a rule that was refused for over a minute.

**Cause.** A group that gained nothing in 30 s skipped to the present, and forgot the times between.

**Fix.** It still goes to the present, but its checkpoint keeps the stretch that it owes. Whenever no time is due, it evaluates the recording rules there.

**Test.** `times_that_were_skipped_or_refused_are_made_up_for_by_any_node`, which failed before.

**Cost.** More queries after an overload, one at a time for each group. A group that never has time to spare still has holes, as in Prometheus.
`ALERTS` is not made up for, and a rule that read the series meanwhile keeps what it recorded.

**What did not work.** Dropped on paper: never skipping. A group that is always too slow would then resolve its alerts up to 60 intervals late.

**Closed** by [revisions.md](../revisions.md): a recorded sample is evaluated again when its input changes, and the mechanism above is gone.
