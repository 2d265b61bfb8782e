# An alert that was sent but never stored was left to lapse

**Found by.** The outside check of alerts.

**How it showed.** An alert fired during an outage, its group was renamed, and all nodes were killed. Its condition ended while they were down. Alertmanager
was never told, and the alert lapsed after four minutes.

**Cause.** Alerts are sent although writes fail, so no checkpoint may list one. A live group's next evaluator finds it again, since it makes up the times.
A deleted group was stored without its rules, and ended only what its checkpoint had.

**Fix.** A stored group keeps the rules that it has lost or changed, for an hour. An evaluator whose checkpoint is older than that change evaluates them at the times
between, and treats what fired as a removed rule's alerts. The outside check no longer excuses such alerts.

**Test.** `an_alert_that_was_sent_but_never_stored_is_resolved_with_its_group` and `an_alert_that_was_never_stored_ends_after_any_change_of_its_rule`, which failed before.

**Cost.** Up to 8 MiB more of rules for a tenant, past which the oldest are dropped, and up to 200 queries for each such rule after a failure. Alertmanager may hear
"resolved" for an alert that it never heard fire. A node of 0.3.0 drops the kept rules when it rewrites their object.

**Second fix.** The outside test of this fix edited a threshold and restarted the node, and alerts that held were resolved. The edited rule's new samples were taken for the former
rule's own. Only times before the change now count as those: `an_edit_and_a_restart_end_no_alert_that_holds` failed before.

**What did not work.** Finishing a deleted group's times on the node that still has its rules does not survive the kill.

**Third fix.** An alert such as `absent(up)` fires because writes fail, and the records come later. If its node is killed meanwhile, the bucket is the same as if that node had
died before it sent anything, and no evaluation finds the alert. Only Alertmanager knows of it. So each alert's link now ends with a hash of its labels and its group. An evaluator that
finds a time missing since the checkpoint asks each Alertmanager once for the alerts of its rules' names, and treats those with its mark as a removed rule's.
`an_alert_that_fired_for_lack_of_records_ends_although_its_node_is_killed` failed before. `a_successor_resolves_no_alert_that_holds_or_that_another_sender_gave` guards the rest.

**Its cost.** A GET to each Alertmanager for such a group, which waits up to 3 s. If that fails, is refused or passes 8 MiB, the alert lapses as before. So does one that 0.3.0 sent.

**Fourth fix.** A reading of the code found that the search asks for 50 times at once, and gave up if the rule was at fault at one of them. It now asks for each alone, and goes on past that one.
`an_unstored_alert_is_found_again_although_its_rule_failed_at_another_time` failed before.
