# The last node took 112 s to stop

**Found by** the outside test of the core.

**How it showed.** A lone node, or a whole cluster, got SIGTERM under ten queries a second. It exited after 112 s, where 0.5.0 took 11.

**Cause.** Queries that came after the databases were closed waited for an owner. None would come, and a stopping node [waits for its requests](sigterm-cuts-long-query.md).

**Fix.** Once a node has left, a read fails with 503 if the map has no writer that stays. It also does after 12 s, since the writers on the map may have been killed.

**Test.** `a_node_that_has_stopped_waits_for_no_owner_that_will_not_come` failed before. One real node, or three, now stop in 6 s under that load.

**Cost.** On a stopping node, a read outwaits a failover for 12 s at most. A query of the last node that has yet to read its databases still fails.

**The outside test of this fix** found that the 12 s also cut short the read of a dormant database from a slow store, which needs no writer. Such a read now goes on. `but_it_waits_for_the_manifest_of_a_dormant_database` covers it.
