# A backup had samples that were newer than its relabelling

**Found by** an outside test of backups.

**How it showed.** `drop_labels` changed while a backup ran. After the restore, a resend counted twice.

**Cause.** The copy took the policy of the map at its start, since a later map may call a deletion purged in a manifest that was read before. But the policy also dates the rules that give records their identity, and the fences of imports.

**Fix.** The copy has the policy of its end, and only the progress of purges from its start. What was erased in between is pending in every database.

**Rejected.** Running again until the policy holds still would fail the backups of a cluster with many deletions.

**Test.** `sim::stopped_rounds::a_round_has_the_policy_of_its_end_and_the_purges_of_its_start` fails without the fix.

**Cost.** If a deletion came during the last run, a cluster that starts on the copy looks at every database once.
