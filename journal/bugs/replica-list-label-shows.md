# A selector that named a replica got a label that nobody sent

**Found by** the outside test of suspected faults.

**How it showed.** `up{prometheus_replica="a"}` had `__replica_labels__`, so a join that ignored `prometheus_replica` was empty.

**Cause.** The label was hidden only where replicas were merged.

**A fix that was undone.** The reader hid the label unless a selector named it. The outside test of that fix found three worse bugs:

- A rule over named replicas recorded two plain series, since only that label makes them a pair. Sums doubled.
- A series from before and after a change of `--replica-labels` came from two shards with equal labels, and got 422.
- During an upgrade, old nodes showed the label and new ones did not, so joins lost series.

**Fix.** Shards answer as they always did, and the querier alone deals with the label, in `replica_list.rs`. An operator ignores it if only one side has it, or if it compares none of the labels that it lists.
A reply leaves it out, unless the request names it. A rule still gets it.

**What was rejected.** Dropping it inside `Grouping` would have been one rule for all aggregations. But shards group too, so an old querier would have got each group twice during an upgrade.

**What the outside test of this fix found.**

- `new-replica-label-fails-joins`: series from before and after a change of `--replica-labels` overlap for 5 minutes. Joins got 422 there, and sums, which at first dropped the label too, doubled. Sums now keep it, and so does a join that has such twins.
- `replica-kept-by-name-empties-join`: `sum by (prometheus_replica)` keeps the replica and loses the list. Hence the case of one side.
- `upgrade-resolves-alerts-over-named-replicas`: an alert on such a join loses the label at the upgrade, and so is pending again. The changelog says so.

**Tests.** `pairs::named`.

**Cost.** One look at the first labels of each series in a join or reply. Not measured.

**Groups and alerts.** `without` still put listed and unlisted series in two groups, and alerts had the label. Now, if only a list parts an aggregation's groups, the querier reads its series and groups them again
without the list. Merging the groups themselves would be cheaper, but a group does not show whether it holds twins from a change of `--replica-labels`, which would then count twice. With such twins the groups stay apart.
That query runs twice and holds its series, which only a selector that names a replica label can cause. Alerts, and queries in templates, lose the list as replies do.
`named_replicas_share_a_group_with_a_server_that_has_no_twin` and `an_alert_on_a_named_replica_has_only_the_labels_that_were_sent` failed before.
