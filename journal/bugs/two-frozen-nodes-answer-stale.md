# Nodes that were paused with their clocks vouched for each other's old map

**Found by.** The outside test of the core.

**How it showed.** Two of three nodes were paused for 20 s with their monotonic clocks. As they woke they answered without a line that was
acknowledged 12 s before.

**Cause.** A querier took the word of one other member, whose own test of freshness rested on the same kind of clock.

**Fix.** Witnesses are gone. A querier reads the map from the bucket beside the query's first tasks, and runs them again if a lease or a
setting has changed. Tasks carry the generation, and a worker waits for it before it may join another query's run of the same task. Later
tasks of the query need no GET. Rounds are ordered by number, and not by any clock.

**Test.** `sim::freshness::nodes_that_were_frozen_alone_or_all_together_answer_nothing_stale`, which failed before, and the model, in which
owners' maps now stay fresh for ever too. [The `frozen` scenario](frozen-scenario-missed-the-clock.md) shows it from outside.

**Cost.** No query is answered sooner than one GET of the map, plus up to 50 ms of waiting for that to leave. It is at most one GET a query,
and fewer when they overlap: by arithmetic, up to $210 a month at 200 queries a second. Queries fail as soon as the store does, and not 2.5
s later.

The grant wait and read leases no longer guard this release's reads, so the simulation's tests that remove either now remove the
confirmation with it. `reads_do_not_wait_for_a_planned_handoff` keeps its 100 ms, and leaves the confirmation out of what it times.

**What did not work.** No set of witnesses will do, not even all members: a node that none of them has heard of can take over through the
bucket alone. The time of day will not do either, since it may stand still as well.
