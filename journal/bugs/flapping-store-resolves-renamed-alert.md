# A renamed group's alert was resolved after a store that flapped (partly open)

**Found by** an outside test of the latest fixes.

**How it showed.** Log PUTs failed for 35 s, around which a group was renamed. From 15 s later they failed for 11.5 s in every 13, for 90 s. The sender backed off for 45 s, and got through only 45 s after that.
An alert that held was resolved, and fired again once the sender was back. Groups that were not renamed kept theirs.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| A probe that has failed is still stored once its writer gets through, with its old time. So the probes showed steady work all through the failures. | A probe after a failure says since when writes have failed, and none from then to it counts | `a_renamed_alert_outlasts_a_flapping_store_and_a_slow_sender`, with such probes stored |
| A removed rule also trusted the time of its removal once the first outage was 60 s past, whatever had followed, and the moments between two failures counted as work | It trusts only a time since which probes have worked for a minute in all, in stretches of 4 s or more | The same, without them |
| Two writes that worked in one pause of the failures ended the outage, so the new group waited only for the last 11.5 s. An outage was also forgotten if the next lasted over a minute. | Failures that resume within 8 s continue the outage | `moments_in_which_writes_work_end_no_outage`, `an_outage_is_not_forgotten_while_a_long_one_follows_at_once` |

With all three, the outside test passed in 2 runs of 2.

**The same mistake elsewhere.** A group's next evaluator reads from those probes when an outage ended. After a move it did not wait for senders, and resolved alerts that held:
`outages::even_if_the_probes_that_failed_have_been_stored_since` failed before.

**Cost.** None in health. A removed rule whose heirs are held back no longer ends anything sooner than a minute after a short outage. A group records nothing for as long as failures resume within 8 s.

**What did not work.** The second fix alone passed in simulated time, where a write that fails is never stored, and still resolved 5 of 8 alerts on real nodes. With the first as well, it was 4 or 5. A node that logged each write's outcome
and the probes that it read back showed the other causes. Joining outages up to 48 s apart was dropped on paper: a short failure every 40 s would stop a group for good.

**Still open** if a sender's every attempt falls into an outage, while writes work for a minute in all between them. Its records are then those of a sender that has stopped, whose alert
[must go](ended-alerts-linger-after-outage.md), so no fix is possible. `known_issue_a_renamed_alert_outlasts_a_sender_that_tries_only_while_writes_fail` is expected to fail.

**Closed** by [alerts.md](../alerts.md). A rename no longer matters. A sender that never gets through counts as stopped, which the manual states as a rule.
