# After a restore, backfilled samples were never revised

**Found by** the outside test of rules.

**How it showed.** A restored node backfilled the outage, two more nodes joined, and then Prometheus resent its backlog. The groups that had moved kept their samples without it.

**Cause.** A restore counts as a loss at unknown times, so a time is revised only once it has been found right. Only the evaluator's memory held that.

**Fix.** The checkpoint holds it. [The same fix](unrelated-deletion-stops-revisions.md) has the test and the cost.

## It showed again on three nodes

**Found by** the outside test of the operator's tools, as `restore-freezes-samples-of-prompt-senders`: 37 to 41 of 487 samples stayed wrong.

**A wrong guess.** A group that moves between its backfill and its checkpoint does freeze those samples, so a backfill after a loss now stores its checkpoint first. But the script still failed, with 47 of 482.

**Cause.** A trace of each evaluation showed that the wrong times were the last four, which the first pass records. An evaluator learns what its rules read by evaluating them, so it noticed the loss only after that pass.

**Fix.** A new evaluator of an existing group first evaluates its rules and stores nothing, for 2 s at most. A group that needs longer can still freeze its first pass.

**Tests.** `times_that_are_backfilled_after_a_loss_are_revised_although_their_evaluator_has_died` and `so_are_those_of_a_new_evaluators_first_pass` failed before.

**Cost.** One more evaluation of a group that moves, and one more write for each query of such a backfill.
