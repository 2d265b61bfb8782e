# The cure of a lost map loaded every dormant database at once

**Found by** an outside test of the operator's tools.

**How it showed.** A node of 1 GiB had 29 dormant epochs of 400,000 series. Once the spare was copied over the map, it reached 1,714 MiB, and every live write got 503 for
two minutes. Under a limit on its memory it would have been killed at each start.

**Cause.** A spare calls every database vacant, and only dormant ones [wake in turn](../../docs/overload.md#writes-get-503).

**Fix.** After such a cure, the holder of an ended epoch's database reads its manifest first. If that needs no log, it swaps its token into the manifest and the spare, and reports the
database dormant with nothing loaded. Any other is opened as before: those were open together when the map was lost.

**Test.** `sim::wakes::the_cure_of_a_lost_map_loads_no_database_that_is_at_rest` held 15 MB of a budget of 10 before.
It also caught the first version: the coordinator took a database that was released unloaded for an empty one, and later woke them all together.

**Cost.** One more round trip for the first opening of an ended epoch's database after a cure.

**Limits.** Databases that reach below the floor are still loaded, since only an opening deletes that part. They are usually those of one epoch. A writer of 0.3.0 loads all that it is given.

| Option | Why not |
| --- | --- |
| A spare that keeps databases dormant | It may be older than a waking. Running nodes would then answer from the manifests that they have cached, and nothing would fence out that owner |
| Granting the vacant ones in turn | Each turn takes two minutes, in which late writes to all the others wait |
