# A selector that named a replica got a label that nobody sent

**Found by** the outside test of suspected faults.

**How it showed.** `up{prometheus_replica="a"}` had `__replica_labels__`, so a join that ignored `prometheus_replica` was empty.

**Cause.** The label was hidden only where replicas were merged.

**A fix that was undone.** The reader hid the label unless a selector named it. The outside test of that fix found three worse bugs:

- A rule over named replicas recorded two plain series, since only that label makes them a pair. Sums doubled.
- A series from before and after a change of `--replica-labels` came from two shards with equal labels, and got 422.
- During an upgrade, old nodes showed the label and new ones did not, so joins lost series.

**Fix.** Shards answer as they always did, and the querier alone deals with the label, in `replica_list.rs`. An operator ignores it once it compares none of the labels that it lists.
A sum drops it with the last of those. A reply leaves it out, unless the request names it. A rule still gets it.

**What was rejected.** Dropping it inside `Grouping` would have been one rule for all aggregations. But shards group too, so an old querier would have got each group twice during an upgrade.

**Tests.** `pairs::named`. All four failed before.

**Cost.** One look at the first labels of each series in a join or reply. Not measured.

**What is left.** Two series that differ only by the list, after a change of `--replica-labels`, both show, and one has it. `topk`, `limitk` and `quantile` with `without` still put a listed series and an unlisted one in two groups.
