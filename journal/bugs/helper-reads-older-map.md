# A task's helper could read on an older map than its worker

**Found by** a reading of the code.

**How it showed.** In the simulation, a node that had missed a raise of the retention was given a running query's basis, and returned none of 20
records that the query's worker could see. It was not seen on real nodes.

**Cause.** A heavy task shares its steps with helpers, and gave them the basis of the query that began it. But its reply is kept as true up to
the worker's later survey, and also serves queries that came after that basis.

**Fix.** A helper gets the last change of the worker's own map as its basis.

**Test.** `sim::freshness::a_helper_with_an_old_map_reads_all_that_its_worker_has_seen` fails with the query's basis. The simulation has no tasks,
so it does not cover the line in `treering/src/query/worker.rs` that passes the basis on.

**Cost.** A helper that is behind reads the map once more.
