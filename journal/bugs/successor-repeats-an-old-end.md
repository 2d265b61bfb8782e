# A new evaluator resolved a firing alert with an old end

**Found by** running the random test of alerts on recorded series past its usual seeds. Seeds 42 and 63 of the first 190 failed.

**How it showed,** in seed 63. An alert ended, and fired again a minute later. Its node died before the next checkpoint. The successor resolved it at once, and fired it again a second later.

**Cause.** A checkpoint keeps ends for 15 minutes, to send them again. A successor sent those before it evaluated anything. It did ask Alertmanager for alerts that were sent and never stored, but left out any whose labels it knew, even as ended.
The gap is not small: while writes fail, no firing alert reaches a checkpoint.

**Fix.** Restored ends wait until each rule of the name has been evaluated at a time after the takeover. And an alert that Alertmanager lists counts if it began after the known end, which keeps its `for`.

Waiting only for the rule's last due time was dropped on paper. In seed 63 the rule had just moved to a group whose last time was before the alert fired.

**Cost.** An end that never arrived is sent up to one interval later after a takeover.

**Test.** `a_successor_repeats_no_old_end_of_an_alert_that_fired_again_with_no_checkpoint` failed before, and seed 63 now passes.

**A second way** showed in 18 of 50 runs of seed 49, whose pacing is not seeded. An alert that only Alertmanager knew of counted as last found at time zero. So the first past time that was settled replaced it with
the checkpoint's pending alert, and sent an end. It now counts as found when it fired. `an_alert_that_fired_with_no_checkpoint_outlasts_the_settling_of_earlier_times` failed before, and the seed then passed 25 times.
After both fixes, 389 of 390 seeds pass for recorded series, and all 390 for senders' series.

Seed 42 had [another cause](edit-takes-an-alerts-input-back.md).
