# A restored cluster erased recorded samples that its backup had

**Found by.** The outside test of the operator's tools.

**How it showed.** A backup had a rule's counts, but not the lines behind them, which had not been flushed. The restored node withdrew or lowered the counts.

**Cause.** As in [deleting-input-erases-recorded-series](deleting-input-erases-recorded-series.md), but a backup left no sign of the logs that it had dropped.

**Fix.** The copy of an open database marks each table as written at the end of time, which a repair's mark covers too. Rules take that for a loss.
A series that stops with no stale marker has lost samples of its own, and those are recorded again.

**What did not work.** A repair's mark of all times was dropped on paper, since `fsck` takes its end for a floor, and would have checked less of every backup.
The first check for losses also kept the empty times of samples that were lost themselves, and so would have left a gap after a restore.

**Test.** `a_restored_database_tells_rules_that_its_unflushed_records_are_gone` and `samples_that_were_lost_themselves_are_recorded_again` failed before.

**Cost.** Two more stretches in each such table.

## Backups of 0.5.0

They have no mark, and do not show which databases were open. So a node that starts on an unused copy of cluster version 3 first marks every database of its last day.
Marking them in `restore` was the first plan, but misses a copy that the old binary restored, or on which nodes start in place.

**Test.** `a_node_that_starts_on_a_backup_of_0_5_0_tells_rules_that_unflushed_records_are_gone` failed before.

**Cost.** Two GETs and a PUT for each such database, once.
