# A stopping node cut its long queries off

**Found by** the outside test of the core.

**How it showed.** A node got SIGTERM one second into a query of 30 s. It exited with 0 after 14 s, and the client's connection closed with no reply.

**Cause.** After handing over, the listener waited a fixed 10 s for its connections. That was chosen for writes, but a query may run for two minutes.

**Fix.** The listener goes on waiting while any client awaits a reply, or is sending or reading. That covers every route. 112 s after the signal, what is still running gets 503 with `Retry-After`, so a stop stays within the documented 115 s.

**Test.** `a_stopping_node_finishes_a_long_request`, which failed before the fix, and `one_that_outlasts_the_time_for_a_stop_gets_503`.

**Cost.** A node with a long request takes as much longer to stop. It has handed its databases over by then.

**Rejected.** Simply waiting longer would let one silent client hold up each stop for the whole time. Such a client is still dropped after 10 to 20 s.
