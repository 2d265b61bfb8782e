# An alert that ended while its group caught up was never resolved

**Found by.** The outside check of alerts, in a run of 10 minutes with `--seed 3 --nodes 3 --rate 2`.

**How it showed.** An alert still fired three minutes after its condition had ended, and 105 s after the last fault. The checkpoints had it as resolved.

**Cause.** A group that is catching up sends nothing for past times, and tells of its resolved alerts once it reaches the present. If the rule was removed before that, only its firing alerts were
ended. The resolved ones were dropped, and Alertmanager never heard of their ends.

**Fix.** A checkpoint notes from when a rule's evaluations went unsent. A removed rule resolves the alerts that have ended since then, unless an heir gives them.

**Test.** `an_alert_that_ends_in_the_last_times_of_a_deleted_group_is_resolved`, which failed before.

**Cost.** Alertmanager may hear such an end twice, or for an alert that it never heard fire.
