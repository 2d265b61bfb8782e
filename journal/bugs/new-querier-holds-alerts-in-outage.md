# A querier that started in an outage evaluated no alert on recorded series

**Found by** an outside test.

**How it showed.** The only gateway died, and the querier was restarted 8 s later. An alert on a sender's silence fired, and the same alert on a recorded count did not.

**Cause.** A node works out recorded samples from the time at which writes last worked. It read that from the others' probes only after one of its own had succeeded.

**Fix.** It reads them after its first failure too. If they are fresh, the outage is its own, and it still takes writes to be failing.

**Test.** `late_senders::a_node_that_starts_while_writes_fail_works_out_what_its_alerts_read`, which failed before.

**Cost.** One query at such a start.
