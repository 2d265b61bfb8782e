# The loss of a new database's folder was thought to go unnoticed

**Found by** a reading of [an earlier fix](lost-manifests-open-empty.md), which left it open.

**How it showed.** It did not. The claim was that a folder is lost in silence if all nodes die within 3 s of the database's first opening.

**Cause.** The map then knows no version of the manifest.

**Fix.** None was needed. The later search for lost claims finds the lease on the map and its records in the log, and writes a manifest that lists that log.

**Test.** `sim::lost_manifests::a_folder_that_is_lost_before_the_map_knows_of_it_is_made_again_from_the_log`, on 20 seeds. It passes on 0.5.0 too.

**Cost.** None.
