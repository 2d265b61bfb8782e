# With frequent elections, old logs and expired epochs were never deleted

**Found by** a reading of the code, and shown in simulation.

**How it showed.** A node was restarted every 50 s for 10 minutes. Every slot of its past logs was still there, and so was an epoch that had expired at the start.

**Cause.** Each coordinator waited 150 s from its election before it collected logs, and 210 s before it deleted epochs.

**Fix.** Both first run 20 s after an election. An expired epoch's 210 s count from when the map dropped it, with 60 s more for the store's clock if that was in an earlier term.

**Test.** `sim::housekeeping::logs_and_expired_epochs_are_deleted_though_no_coordinator_lasts_a_minute` failed before. It also checks that the epoch outlives any query.

**Cost.** Each election is followed by a round of listings. If cluster time jumps by minutes just after an epoch expires, and an election follows, a query that still reads it starts over.

**What stays.** Files that a compaction replaced are deleted only by an owner that has held their database for 150 s.
