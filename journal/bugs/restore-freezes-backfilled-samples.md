# After a restore, backfilled samples were never revised

**Found by** the outside test of rules.

**How it showed.** A restored node backfilled the outage, two more nodes joined, and then Prometheus resent its backlog. The groups that had moved kept their samples without it.

**Cause.** A restore counts as a loss at unknown times, so a time is revised only once it has been found right. Only the evaluator's memory held that.

**Fix.** The checkpoint holds it. [The same fix](unrelated-deletion-stops-revisions.md) has the test and the cost.
