# A former evaluator resolved a firing alert

**Found by.** The outside test of clients.

**How it showed.** Alertmanager was down, an alert resolved, its group moved, and it fired again. The old node then delivered its "resolved"
last.

**Cause.** A queue outlived its node's turn with the group.

**Fix.** Before each request, a node drops the words on groups that a fresh map gives to another. A checkpoint is likewise dated first, and
written only if the group is still the node's.

**Test.** `a_former_evaluator_delivers_nothing_that_it_had_queued`.

**Cost.** Without a map, sending waits about 20 s. It then goes on, or every alert would lapse in an outage of the store. So a node that
reaches Alertmanager and nothing else can still have a stale word.

**Still open** for a node that reaches only Alertmanager. No test shows that.
