# A join over named replicas lost the series that had been summed

**Found by** an outside test.

**How it showed.** `(errors or 0 * sum by (…, prometheus_replica) (requests)) / requests` lacked each instance that had no errors.

**Cause.** `by` drops the hidden list of replica labels. An operator ignored lists only if a whole side lacked them, and here one side had both kinds.

**Fix.** Before a join, or an aggregation whose groups a list would part, each series without a list takes that of its partners (`replica_list::reconcile`). Ignoring the lists would have mended the answer too. But a join drops the labels that it ignores, so a rule would have recorded a pair while all instances had errors, and two plain series otherwise.

**Test.** The last cases of `pairs::named::joins_and_sums_go_by_the_labels_that_were_sent`, which failed before, and of `named_replicas_share_a_group_with_a_server_that_has_no_twin`.

**Cost.** A table of the groups for each join in which a selector names a replica label. Not measured. A rule that joins a sum by replica with named replicas now records a pair, where it recorded two series.
