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

## With the spare rolled back too

**Fix.** The database's own manifest shows the waking. A reader that finds a later one than the map's, which lists a log, has the database woken and asks
its owner. It now also looks for the manifest of a database that the map calls never opened. The coordinator keeps a log that has sections of a
dormant database under a later token than its manifest's, since it would otherwise delete them within minutes. And a token that a rolled-back map grants
again claims no manifest that has it from another log.

**Test.** `sim::lost_manifests::a_rollback_of_the_map_and_its_spare_hides_no_woken_database` replaces the test that was expected to fail.

**Cost.** Each node makes one GET for each never-opened database that it reads, and the coordinator reads a log's footers before it deletes it. The database
opens only once the map's generation has passed its token. Until then queries fail, and name the cure. Settings that were rolled back stay so.

Reading every log at a start was set aside: each of 480 nodes would read 480 logs.

The same check cures a find of the outside test of the core. A querier that had been frozen read the later manifest on its old map, and kept a result that
bore that manifest's revision but lacked its unflushed lines.
