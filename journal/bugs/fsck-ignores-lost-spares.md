# `fsck` was clean with every spare gone

**Found by** the outside test of the operator's tools.

**How it showed.** With every spare manifest and the spare map deleted, `fsck` said "no problems". So it did without the second copy of a long list of files.
The next loss would then have had no cure.

**Cause.** It checked the spares that it found, and read a list's second copy only if the first was bad.

**Fix.** A database must have a spare manifest once the map knows a version of it, and the bucket must then have a spare map. Both copies of a list are read.
Each problem says its cure. A database that release 0.2 wrote last has no spare until a node gives it one, so none is asked of it.

**Test.** In `sim::spares`, `fsck_names_each_spare_that_is_gone` and `fsck_names_either_copy_of_a_base_that_is_lost` were seen to fail with each of the three checks undone in turn.

The outside check then took the new problems for false ones. A cure gave the whole name of the sound copy, and nothing can name a deleted spare map. Cures now give no whole name, which both tests demand.
`fsck_may_miss_a_spare_map_only_if_one_was_deleted` was seen to fail without the check's excuse.

**Cost.** One listing, and two GETs for each long list. `fsck` now fails on a bucket whose queries are all exact, until the copy is replaced.
