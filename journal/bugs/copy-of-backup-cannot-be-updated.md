# A copy of a backup was refused from the second night

**Found by** the outside test of the operator's tools.

**How it showed.** `backup live safe` and then `backup safe offsite` worked once.

**Cause.** A target knows its source by the secret in its map, and each run gave `safe` a new one.

**Fix.** A backup keeps the secret of its first run.

**Test.** `sim::backup_runs::a_copy_of_a_backup_is_updated_night_after_night`.

**Cost.** None. A copy that 0.5.0 already refuses must be made anew.

Letting a copy inherit the mark of its source would do too, but any kept day of the cluster could then be written over it.
