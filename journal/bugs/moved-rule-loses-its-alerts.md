# A rule that changed its place lost its alerts

**Found by.** Leads from reading the code, shown in simulated time. Prometheus has the first two faults as well.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A rename resolved an alert that `keep_firing_for` held | A new rule took over only the alerts whose condition held | It reads the others from the checkpoint of the group that lost the rule |
| Two rules of one name and labels changed places, their alerts were resolved, and `for` began again | Their states went by their order | A state names its expression, and follows it |
| A rule was removed as its evaluator died, and its alerts were left to lapse | Its own samples after the last checkpoint were taken for another rule's | On its own times, only samples since the removal are another's |
| A group was deleted as its evaluator left, and one series of twelve showed for 5 minutes more (seen on real nodes) | Such a sample had the time of the stale marker | A second marker, at the present |
| An alert that fired while writes failed went on firing after its rule was removed | Only stored alerts were ended | Those that were only sent are ended too |
| An alert fired again after the renamed group had resolved it (seen by the outside check) | The removed rule renewed it each minute while it waited | It renews every 2 minutes, and says no more of an alert once `ALERTS` shows that another group has fired it |
| A renamed rule's alert lapsed in a long outage of the store (seen by the outside check, with a clock 90 s slow) | That renewal first came every 3 minutes. Without the store a slow node's time stands still until its clock catches up, which made 270 s, and an alert lasts 240 | Hence 2 minutes: `a_renamed_rules_alert_is_renewed_in_time_for_a_clock_that_stands_still_for_90_s` |

**Test.** `an_alert_keeps_firing_for_its_time_through_a_rename`, `rules_of_one_name_keep_their_own_alerts_when_they_change_places` and
`a_deleted_group_ends_although_its_evaluator_stopped_between_samples_and_checkpoint`, which failed before. So did
`an_alert_that_fired_while_writes_failed_ends_with_its_rule` and `a_removed_rule_that_waits_does_not_fire_again_what_its_heir_has_resolved`, and
`a_removed_rule_that_waits_for_minutes_fires_nothing_again`.

**Cost.** 35 bytes for each rule in a checkpoint, and a query or two when a rule with `keep_firing_for` is new. A removed rule that waits with firing alerts
reads `ALERTS` every 4 s. So does a deleted group that is behind, which sends nothing new:
`a_deleted_group_that_is_behind_fires_nothing_that_its_heir_has_resolved`.
