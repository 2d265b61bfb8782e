# Queries waited for a worker that had lost the store, long after its cordon

**Found by** an outside test of the core.

**How it showed.** The store stopped answering one of three nodes. It was cordoned and its databases moved, but queries that had sent it a task waited 12 to 24 s.

**Cause.** A querier gave up a worker only once that was out of reach or silent. This one answered calls, and waited for the map until its own deadline.

**Fix.** A querier also gives up a worker that is cordoned and owns nothing, and sends the task to another.

**Test.** `sick_node::queries_stop_waiting_for_a_worker_that_is_cordoned` failed before.

**Cost.** A task that such a worker could have finished, as when only its PUTs are slow, starts over.
