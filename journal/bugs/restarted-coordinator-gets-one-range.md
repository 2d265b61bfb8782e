# A writer that joined during an election got one range, and not its share

**Found by** the outside test of the core, with no fault. 0.3.0 has it too.

**How it showed.** The coordinator was restarted at once. Shares of 4, 4 and 4 became 1, 6 and 5, for 109 s, until the imbalance counted as lasting.

**Cause.** A writer takes its share at once only while it is newer than another. A coordinator counted every member's stay from its own election.

**Fix.** Heartbeats give the node's uptime, and that makes a writer new too.

**Test.** `sim::balance::a_writer_that_joins_during_an_election_gets_its_share` failed before.

**Cost.** One more field in a heartbeat. A node of an earlier release does not send it, and counts as old.
