# A backup copied damage over its good copy

**Found by** the outside test of the operator's tools.

**How it showed.** The source lost an object of rules, and both copies of its policy were cut short. The next run succeeded, and left the backup without either.

**Cause.** Objects were copied as bytes, and whatever the source's listing lacked was deleted. A reading found four more cases. A damaged file was copied and never refreshed. A lost manifest was replaced by its older backup in silence.
Rules were overwritten before the run could still fail. A source that had been rolled back rolled its backup back.

**Fix.** A run checks all that it reads, and replaces nothing until all has passed. Of the policy and of a long list of files, either sound copy gives both. Damage fails the run by name. So does a source that is older than its backup, or that lacks rules which the backup has.

The target's mark keeps a hash of each sound file's name, checksum and ETag. A file without one is read, and copied again if it is damaged.

**Test.** `sim::backup_runs::a_damaged_source_fails_the_run_by_name_and_changes_nothing_of_the_backup` and `a_backup_with_a_damaged_file_restores_the_rest_and_is_mended_by_the_next_run`.

**Cost.** No run updates a backup until its source is repaired. The first run over a backup of 0.5.0 reads all of it once. The mark takes about 10 bytes a file. A file that rots and keeps its ETag is found only by `fsck`. The speed was not measured.

The first design failed every run at the first damage. A restore is the same command, so one bad file would have made a whole backup useless. An empty target therefore gets all that is sound, and the command then fails with the names.
