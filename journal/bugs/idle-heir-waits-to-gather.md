# Losing a coordinator that owned every database held writes for 6 s (narrowed)

**Found by** an outside test of the core. 0.3.0 has it too.

**How it showed.** The coordinator was killed while no other node owned a database, as just after its only peer had restarted, or under `treering scale 1`. Writes resumed after about 6 s, and some got 503.

**Cause.** With no owner among the nodes that it had heard, the new coordinator took the failover for a cold start, and waited for more to join. The databases were left vacant meanwhile, so their
heir also had to sit out the grant wait.

**Fix.** A candidate that is on a map with owners grants at once (`coordinator/election.rs`). After a cold start every node is new to the map.

**Test.** `sim::failover::nor_when_it_is_the_coordinator_and_owns_every_database` failed before. Its longest wait is now 2.6 s.

**At first that held for the whole term.** An outside test of the fix showed that the first of several writers that started later then took every database. It now holds only for the write that elects.
`writers_that_start_together_long_after_a_failover_share_the_databases` failed before.

**The finder's script still showed 4.3 s** when the peer had just started. It had watched no map for a whole grant wait, and so could not rule out an earlier owner. Such a deputy now puts its election off
until it has, which is the shorter wait. `nor_when_its_only_peer_has_just_started` took 4.4 s before, and now 2.6.

**Cost.** A deputy that is under 2.65 s old is elected up to a second later.

**Still open** for about a second after the peer is ready, until it is the deputy and has renewed the coordinator's read lease. Writes then wait about 4.4 s. Skipping that wait could give stale answers.
`known_issue_nor_at_the_moment_that_it_is_ready` is expected to fail.

**Closed: the grant wait is gone, and `nor_at_the_moment_that_it_is_ready` passes with 2.5 s.** See [upgrade-at-one-point.md](../upgrade-at-one-point.md).
