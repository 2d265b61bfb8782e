# No backup had the volume that the manual said to restore from one

**Found by** an outside test of repairs.

**How it showed.** With both copies of an object under `archive/` lost, no node started, and the backup had nothing under that name.

**Cause.** A copy's map lists every epoch itself, so a run left the volumes out.

**Fix.** A run copies the volumes that its source names, and deletes those that it no longer does.

**Test.** `sim::archive::a_backup_has_the_volumes_with_which_its_source_can_be_repaired` fails without the fix.

**Cost.** One more GET for each volume in a run.
