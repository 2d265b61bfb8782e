# A selector that named a replica got a label that nobody sent

**Found by** the outside test of suspected faults.

**How it showed.** `up{prometheus_replica="a"}` had `__replica_labels__`, so a join that ignored `prometheus_replica` was empty.

**Cause.** The label was hidden only where replicas were merged.

**Fix.** It is hidden unless the selector names it.

**Test.** `a_replica_that_is_asked_for_has_only_the_labels_that_it_sent`, which failed before.

**Cost.** None.
