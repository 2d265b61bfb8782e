# A former evaluator resolved a firing alert

**Found by.** The outside test of clients.

**How it showed.** Alertmanager was down, an alert resolved, its group moved, and it fired again. The old node then delivered its "resolved"
last.

**Cause.** A queue outlived its node's turn with the group.

**Fix.** Before each request, a node drops the words on groups that a fresh map gives to another. A checkpoint is likewise dated first, and
written only if the group is still the node's.

**Test.** `a_former_evaluator_delivers_nothing_that_it_had_queued`.

**Cost.** Without a map, sending waits about 20 s. It then goes on, or every alert would lapse in an outage of the store.

**Second fix.** A node that reached Alertmanager and nothing else could still resolve an alert that had fired again elsewhere. Without a map, the words that
would end an alert now wait. `a_node_with_no_map_renews_alerts_and_resolves_none_until_it_has_one` failed before. An alert that ended just before an outage of
the store is resolved after it, or lapses.

**Still open.** Such a node renews, for up to an hour, an alert that has ended elsewhere. It sees the same when the store is down for all, and then nobody else will renew it.
`known_issue_a_node_that_is_cut_off_renews_no_alert_that_has_ended` shows it.

**What did not work.** A node with no map renewed only what Alertmanager still listed. That test then passed. But Alertmanager lists no resolved alerts, so one that was resolved looks like one
that it lost in a restart, or that went to another member behind the same address. A true alert then stayed silent through an outage of the store, which is worse:
`an_alertmanager_that_restarts_in_an_outage_hears_the_alerts_again` failed, and the change was undone.

Asking for its time of start as well would show a restart, but a list and a status may come from different members behind one address. Nor does a missing alert say who resolved it, or whether the condition has held again since.
So whatever Alertmanager answers, a node without a map cannot rule out a true alert that nobody else will send. It keeps to the error that silences none.

**Closed** by [alerts.md](../alerts.md). What a node that is cut off renews is now a rule in the manual.
