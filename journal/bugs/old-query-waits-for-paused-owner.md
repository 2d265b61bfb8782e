# A query of old, flushed records waited for a paused owner

**Found by.** The outside test of the core.

**How it showed.** It took as long as the failover, though the same query was quick if the owner was killed.

**Cause.** The whole task goes to the owner, as its worker. The reading from the bucket that needs no owner runs only in a worker.

**Fix.** While a task that ends over 30 s ago is out, its querier pings the worker, from 150 ms on. If a ping takes over 250 ms, the task
goes to the stand-in.

**Test.** `reads::a_query_of_flushed_records_leaves_a_paused_worker_before_the_map_does`.

**Cost.** Up to four pings a second for each such task. A worker whose control thread stalls for 250 ms loses the task to a colder cache.
