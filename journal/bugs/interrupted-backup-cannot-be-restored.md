# An interrupted run spoiled the earlier backup

**Found by** the outside test of the operator's tools.

**How it showed.** After a new epoch, a run was killed before it had written its manifests. `restore` then failed, and `fsck` called the backup damaged.

**Cause.** Both judged a backup as they do a live cluster. There, files without a manifest mean that it is lost, and the folder of an unknown epoch means that the map was rolled back. A run leaves both until its commit.

**Fix.** The map of an unused copy defines it. `restore` and `fsck` ignore the folders of databases that it lacks or calls empty. That also mends the backups that 0.5.0 left so.

**Test.** `sim::backup_runs::a_run_that_stops_after_any_write_leaves_a_backup_that_restores_and_updates` takes the target as it is after each write of two runs, and checks, restores and updates each such state.

**Cost.** None. Nodes that are started on an interrupted backup itself may refuse it, or fail by name, so it must be restored first.

A run could instead first commit a map with the new epochs, and an empty manifest for each. But epochs must be consecutive, so that map would drop the expired ones before the source had been checked.
