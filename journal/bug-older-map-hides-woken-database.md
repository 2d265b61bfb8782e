# A slightly older map, put back while no node ran, hid late records

**Found by.** The outside test of the operator's tools. A later one found that `fsck` passed a map without an epoch, on which no node
starts.

**How it showed.** A late record woke a dormant database. All nodes were killed, and the map was rolled back some seconds. A node started,
answered without the records, and `fsck` was clean.

**Cause.** An older map was noticed only by a missing epoch, or by an owner. A database that it calls dormant has no owner.

**Fix.** The spare is rewritten at every change of a lease. A starting node and `fsck` share one check, which refuses a map older than the
last spare and names the cure.

**Test.** `sim::spares::a_map_from_before_a_waking_is_refused_and_the_spare_cures_it`, which failed before.

**Cost.** A LIST and a GET at each start. A copy that is made under running nodes may now be refused until its last spare is copied over its
map. A rollback still goes unseen if the spare is rolled back too, or could not be written in the 2.65 s before the woken database's first
acknowledgment.

**What did not work.** Looking at every dormant manifest at a start was set aside: it takes thousands of GETs, and misses a rollback of
settings or tokens.

**Still open** if the spare is rolled back too. `sim::lost_manifests::known_issue_a_rollback_of_the_map_and_its_spare_is_noticed` is expected to fail.
