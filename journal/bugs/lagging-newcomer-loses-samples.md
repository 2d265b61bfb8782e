# A node that lagged through one failover lost samples at the next

**Found by** an outside test that held up a joining node's reads of the log, and killed two owners in turn.

**How it showed.** Acknowledged samples stayed behind a 500 for good, and `accept-loss` gave them up.

**Cause.** As in [the false loss](lagging-standby-reports-false-loss.md), but the missing slots were of an earlier owner's log, which had been deleted whole. No footer was left to show that nothing needed them, so the gap never closed.

**Fix.** The same. In a bucket that has such a gap already, `accept-loss` now keeps the samples of the later owners' logs.

**Test.** The simulation's `heirs`, the model `missed_objects`, and the fixture `damaged-by-0.6.0/false-gap`.

**Cost.** As for the false loss.
