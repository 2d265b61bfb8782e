# Times that were recorded late got wrong samples (partly open)

**Found by** outside tests of the fixes to [times that met damage](damage-leaves-hole-in-recorded-series.md), and by tests in simulated time that followed their leads.

| How it showed | Test in `arrears`, which failed before |
| --- | --- |
| After an outage, `x` was edited and kept its hole. A rule that read it recorded 44 frozen samples there, and another 42 false zeros. | `no_rule_records_the_hole_that_an_edit_leaves_in_its_input`, `nor_the_one_that_a_removal_leaves` |
| While one rule met damage, a new `interval` or `query_offset` had the others record the past again | `no_edit_during_damage_changes_what_a_sound_rule_has_recorded` |
| On two nodes, a new label then doubled the 5 s before the evaluator learned of it | `an_edit_that_reaches_its_evaluator_late_doubles_no_time` |
| A rule whose expression was edited while it failed was made up beside its old series | `a_rule_that_is_edited_while_it_fails_is_not_made_up_beside_its_old_series` |
| A group recorded its skipped times before the group that it read had | `skipped_times_are_recorded_after_those_of_the_group_that_they_read` |

**Cause.** A whole group owed one stretch of time, which was evaluated with whatever rules it had later. So rules that had recorded those times ran again, and nothing tied a reader to its input.

**Fix.** Each recording rule has a ledger in the checkpoint: a hash of its definition, interval and offset, the time since which it has run so, and the times that it owes.

- A rule owes only its own times, and its ledger goes when its hash changes. If it had series, the next begins once it has recorded.
- After an outage, a rule that may read what another group has skipped is not evaluated, and owes that time too.
- It records an owed time only after all rules of the metrics that it reads, in any group. It gives up the times before any of those began, changed or went.

**Cost.** About 60 bytes of checkpoint for each recording rule. A group that owes times reads its inputs' checkpoints every 10 s, so rules of two groups that read each other make up a time in 20 s.
An edit leaves the rule's owed times as a hole, in its readers too. A selector without a metric's name may read any rule's series, so its rule's owed times wait for them all.

**A regression,** found by an outside test of the fix. A rule was also held while one that it might read failed. One lost file then stopped the readers of a sound namesake, and an alert on them was resolved after 5 minutes.
That part is undone: `a_rule_that_fails_stops_no_reader_of_its_metric_and_ends_no_alert` failed before. Going by labels would not do, since `sum by (window)` reads both and its alert may need only one.
A rule that was added during damage was not made up, as `a_rule_that_is_added_during_damage_is_made_up_from_then_on` showed.

**Later fixes,** of three more cases that the same outside test found.

| How it showed | Fix | Test, which failed before |
| --- | --- | --- |
| Inputs went by their metric alone, so a new or failing namesake that a reader's matchers rule out left it a hole. This was a regression. | An input is a metric with the labels that its rule and group set, and a selector must let those pass | `a_new_namesake_of_its_input_leaves_a_rule_no_hole`, `nor_does_one_that_fails` |
| A group that caught up took a renamed input's new group to be complete before its creation, and recorded old values | From an outage's start until an input left its group, the reader keeps a hole where that input has only samples older than two of its intervals | `a_reader_that_catches_up_records_no_old_value_of_a_renamed_group` |
| A checkpoint of 0.3.0 has no ledger, so times that were skipped right after the upgrade stayed a hole | Its rules' ledgers begin at its time, unless the group has changed since | `times_that_are_skipped_right_after_an_upgrade_are_recorded` |

The second costs a query for each such input at each of those times. The reader keeps its hole even if the deleted group records the time later. Labels that only an expression sets tell no namesakes apart.

**Still open.** While a rule fails, its readers record its last sample for 5 minutes and then go on without it. Prometheus 2.42 did the same, for 300 s. They keep that when it is made up.
`known_issue_a_rule_records_no_old_value_of_one_that_is_refused` is expected to fail.

A narrower hold was built: a reader owed a time only if every rule that it may read owed it too. That test then passed, and sound namesakes were left alone. But the held reader stopped too, so an alert on
its `avg_over_time(y[1m])` was resolved while it held, and a recorded `absent(x)` would never say that `x` has gone. That is worse, so it was dropped. `a_rule_that_fails_leaves_its_readers_and_their_alerts_as_in_prometheus` failed with it.
Recording now and again later is no way out, since a stored sample cannot be replaced.

**What did not work.** Leaving out a rule at times before its group had lost one of that name, and then also at times before it had joined. Each missed other edits, and the first left holes that readers recorded.
Dropped on paper: keeping the old definition for its owed times. Its late samples would lie after the markers that ended it, beside its successor's.

**Closed** by [revisions.md](../revisions.md): a recorded sample is evaluated again when its input changes, and the mechanism above is gone.
