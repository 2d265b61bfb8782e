# A node with a slow clock omitted fresh records

**Found by.** An outside test of senders. The guarantees admitted it.

**How it showed.** One of three nodes was 90 s behind. Its queries that named no time lacked the last 90 s of acknowledged samples and lines. A fast node's short windows lay in the future, and were empty too.

**Cause.** The default time was the node's own clock.

**Fix.** The reply to a heartbeat has the two middle clocks of the members. A node whose clock disagrees with the store's takes the middle one of all, and a tie goes to the later. Until its first reply, the store's clock decides.

Cluster time would not do. It is a lower bound, up to 1.5 s behind in these runs, and follows a store whose clock is 90 s wrong, so it would have spoilt nodes that are right.
The correction is an offset to the node's clock, and not a time of its own, so that a machine which wakes from a pause is not set back.

**Test.** `a_wrong_clock_hides_no_record_from_a_query_that_names_no_time` runs a slow and a fast querier. It failed on a first version, which left the clock alone until the first reply.
0.6.0's queries ignore the flag by which it skews a clock, so there the outside script showed the bug. Unit tests in `clock_vote` cover a wrong store, a lone node and late heartbeats.

**Cost.** The coordinator sorts the members' clocks for each heartbeat. A lone node cannot tell its own fast clock from a slow store, and keeps it. One whose store is fast now follows the store.
