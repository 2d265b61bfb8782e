# A backup deleted everything else below its target

**Found by** the outside test of the operator's tools.

**How it showed.** A run to `safe/prod` succeeded, and wiped the backup that was kept in `safe/prod/2027-01-01`.

**Cause.** It listed the whole target, and deleted whatever it had not just written.

**Fix.** It deletes only objects that have the very place and name of a manifest, a database's file, a policy or a backup map. A cluster never deletes rules or spellings, so neither does a backup.

**Test.** `sim::backup_runs::a_run_deletes_what_the_cluster_has_dropped_and_nothing_of_others` puts whole backups below the target and inside its folders, and a renamed copy beside each object.

**Cost.** None.

Deleting only within the cluster's folders would still take a backup in `safe/prod/db/old`. Deleting only what a stored list names would keep an interrupted run's files for ever, with any records that were deleted since.
