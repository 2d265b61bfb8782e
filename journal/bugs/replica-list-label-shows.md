# A selector that named a replica got a label that nobody sent

**Found by** the outside test of suspected faults.

**How it showed.** `up{prometheus_replica="a"}` had `__replica_labels__`, so a join that ignored `prometheus_replica` was empty.

**Cause.** The label was hidden only where replicas were merged.

**Still open.** `known_issue_a_replica_that_is_asked_for_has_only_the_labels_that_it_sent` shows it. Add the label to `ignoring`.

**A fix that was undone.** The reader hid the label unless a selector named it. The outside test of that fix found three worse bugs:

- A rule over named replicas recorded two plain series, since only that label makes them a pair. Sums doubled.
- A series from before and after a change of `--replica-labels` came from two shards with equal labels, and got 422.
- During an upgrade, old nodes showed the label and new ones did not, so joins lost series.

So the label must stay within a query. What is left to try is to drop it wherever a label that it lists is ignored or dropped, and in replies.
