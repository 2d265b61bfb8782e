# After a restore, backfilled samples were never revised

**Found by** the outside test of rules.

**How it showed.** A restored node backfilled the outage, two more nodes joined, and then Prometheus resent its backlog. The groups that had moved kept their samples without it.

**Cause.** A restore counts as a loss at unknown times, so a time is revised only once it has been found right. Only the evaluator's memory held that.

**Fix.** The checkpoint holds it. [The same fix](unrelated-deletion-stops-revisions.md) has the test and the cost.

## It showed again on three nodes

**Found by** the outside test of the operator's tools, as `restore-freezes-samples-of-prompt-senders`: 37 to 41 of 487 samples stayed wrong.

**Cause.** A group moved after its backfill was stored, and before its checkpoint was.

**Fix.** After a loss or a deletion, a backfill stores its checkpoint before its samples.

**Test.** `times_that_are_backfilled_after_a_loss_are_revised_although_their_evaluator_has_died` failed before.

**Cost.** One more write for each query of such a backfill.
