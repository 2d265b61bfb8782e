# A removed rule's alerts lingered after outages (partly open)

**Found by.** The outside check of alerts.

**How it showed.** Five conditions ended in an outage of 260 s. Renames, kills and short outages followed, and the alerts went only four to five minutes later.
CI's short run took 91 of its 100 s for the same reasons.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| A removed rule resolved only the alerts that its present evaluator had sent | It also resolves those in its checkpoint | `a_rule_that_is_removed_after_a_long_outage_is_resolved_by_its_next_evaluator` |
| It waited an interval and 20 s for each changed heir, so each rename began that anew | A checkpoint names the version of its group. The wait is over once each heir has evaluated its present rules. | `an_ended_alert_goes_while_its_rule_is_renamed_again_and_again` |
| It ended nothing within 60 s of any outage | It waits that long for the first outage, and keeps the time in its checkpoint. Later ones hold it for 10 s. | `a_removed_rule_is_resolved_although_outages_follow_each_other`, `a_deleted_rule_ends_while_its_node_is_restarted_again_and_again` |
| Each new heir waits for senders, so in a row of outages and renames none ever spoke | The removed rule asks its heirs' expressions itself, at a time whose records are complete and at the present | `an_ended_alert_goes_while_renames_and_outages_follow_each_other` |
| A waiting group that moved took all the time since its last evaluation for one outage, and waited 60 s again | It probes while it waits, and the next evaluator reads from the probes when the outage ended | `an_ended_alert_goes_while_its_group_keeps_moving_after_an_outage` |
| A group resolved nothing until it had caught up with the present | A past time resolves the alerts that no later evaluation has found | The same |

**Cost.** A small write every 4 s by each group that waits. A waiting removed rule probes and reads its heirs' checkpoints every 4 to 30 s, and after an outage asks up to 16 of their rules twice.
An edited group waits up to 60 s after an outage, as a new rule did.

**What did not work.** Believing any heir that had evaluated the rule. On real nodes, one that was stored after a restart of all nodes knew of no outage, and evaluated before
senders could have resent. The removed rule now judges an heir by the outages that it knows itself: `an_heir_that_knows_nothing_of_an_outage_ends_nothing`.

**Later fixes.** Runs of 10 minutes with `--nodes 3 --rate 2` and seeds 3, 4 and 7391 each failed with one alert, which went after 112, 107 and 108 s without a fault, where 100 are allowed. The checkpoints
and probes in their buckets showed why.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| Seeds 3 and 4: with no whole minute between outages, a removed rule trusted no time but that of its removal, when the condition still held | It also trusts the last time since which its probes have worked for a minute in all | `an_alert_that_ended_after_its_removal_goes_although_outages_leave_no_whole_minute` |
| Seed 7391: an alert that only Alertmanager knew of had no definition, so it never found its rule among the heirs, and waited for renames to stop | It takes that of the group's newest rule of its name | `an_alert_that_only_alertmanager_knows_of_goes_while_its_rule_keeps_moving` |

The first costs a read of its probes at each look. A sender that gets through in no part of that minute can have an alert resolved that holds. Trusting the end of the first outage was dropped on paper,
since the next may begin a moment later. At first gaps of up to 15 s between probes counted in part, so a store that failed for 11.5 s in every 13 passed for working, as an outside test showed.
Now only those of up to 8 s do: `probes_that_get_through_a_flapping_store_show_no_time_of_work` was seen to fail with the old rule put back. That test had [further causes](flapping-store-resolves-renamed-alert.md).

**Third fixes.** Seed 4 still failed, with 106 s. Checkpoints and probes from the buckets of further runs showed these causes.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| A removed rule's minute began with its group's last change, and an edited group looked at none until it had evaluated | A rule that has only moved is judged at any time since its last evaluation, and at once | `an_alert_that_ended_outages_before_its_rule_moves_waits_no_further_minute` |
| A deleted group resolved nothing for the 2 minutes that it has for its last times | It tells Alertmanagers meanwhile, and leaves the series to those times | `nor_until_its_deleted_group_has_evaluated_its_last_times` |
| An alert that ended in those times was left to an heir that was waiting | It is judged as Alertmanagers know it | `an_ending_that_a_deleted_group_kept_to_itself_is_told_while_its_heir_waits` |
| After a later edit and a move, a removed rule fired again what its heir had resolved | It looks for its heirs' samples from its own removal on | `a_later_edit_and_a_restart_fire_nothing_that_an_heir_has_resolved` |
| A deleted group slept 5 s between looks, so on a busy node its probes were over 8 s apart and did not count | It wakes each second while it holds alerts | `a_deleted_group_probes_steadily_enough_to_end_an_alert_on_a_busy_node` |

A rule that reads what rules record is no longer judged so, since those wait too and it resolved alerts that held: `a_moved_alert_outlasts_the_outages_that_hold_back_the_series_it_reads` fails without that.

An outside test of those fixes found two regressions. An alert that had ended and come back was resolved for its earlier end, since the newest records were late. Its heirs are now asked at 13 times from that end
to the present: `a_moved_alert_that_has_come_back_is_not_resolved_for_its_earlier_end`. What a deleted group had resolved fired again after a restart. Its checkpoint now marks those, as `nor_until_its_deleted_group_has_evaluated_its_last_times` checks.
On real nodes, 15 of 24 alerts that came back in an outage were still resolved for 6 to 22 s, against 3 or 4 before the third fixes. That [has been fixed](late-end-resolves-returned-alert.md) since.

The slowest ending, in time without a fault, in one run each. All but the first row are of unoptimised builds, two or three at once on four cores. No alert was missed, or resolved while it held.

| Code | Seed 3 | Seed 4 | Seed 7391 |
| --- | --- | --- | --- |
| Before | 86 s | **106 s**, and **108 s** | 74 s |
| The first fix | 66 s | 62 s | |
| [Failed probes no longer count](flapping-store-resolves-renamed-alert.md) | **107 s** | **110 s** | 71 s |
| The second and fifth | **135 s** | 82 s | **104 s** |
| All five | 61 s | 81 s | **104 s** |
| The same, once an unheard ending alone keeps its group probing | 72 s | 78 s | 96 s |

In the last failure, the rule came back to its group just before its probes had worked for a minute. It then counted as one that stays, and its alert went once it moved again.
The machine's load average was over 100, on 32 cores. Nothing has changed that case since, so timing decides whether seed 7391 passes.

**Still open.** A rule that stays in its group has no such cure. Outages of over 15 s with no write between them count as one, since senders may not have got through, and nothing ends until 60 s after the last.
A sender that backs off for 45 s can miss every shorter time between outages, and its records are then those of one that has stopped. So any earlier ending would resolve some alerts that hold, and no fix is possible.
`known_issue_an_ended_alert_goes_while_its_node_is_stopped_again_and_again` is expected to fail.

A moved alert that has ended can also fire again, until the group that sent it last has caught up. In 200 random rows of outages and renames in simulated time, 26 of 600 ended alerts did, most for 1 to 4 s. On real nodes it has lasted 93 s.
Traces showed two causes. A waiting heir renews what it found in a preview, after the removed rule has resolved it. Or the old group renews its stored alert, or sends it after a restart, though an heir has resolved it.
Neither hears of the other's word, since a waiting group stores nothing. Not renewing what a preview fails to find would let an alert that holds lapse in a long outage, so that was not built.
`known_issue_an_ended_alert_stays_resolved_after_its_rule_has_moved_to_and_fro` is expected to fail.

**Closed** by [alerts.md](../alerts.md). The watermark moves on through a row of outages, and one task has every word on an alert. Both tests that were expected to fail now pass.
