# A repeated export can hold both replicas of an HA pair

**Found by** the outside test of the fixes to pairs.

**How it showed.** The first replica was 10 minutes behind during one export, and had caught up by the next. The file then had 120 rows for 80.

**Cause.** The first run filled the hole from the second replica. An export now [keeps every earlier row](repeated-export-erases-exported-records.md) that the cluster no longer gives.

**Fix.** If earlier rows are left over, the export reads the window again with the replicas apart. A row that some replica still has is dropped, since the cluster has only stopped showing it.

**What would not do.** Dropping an earlier row wherever the new ones lie close on both sides. After a short loss in the cluster, that would drop the only copy.

**Test.** `a_repeated_export_has_one_replica_of_a_pair_whose_first_was_behind` failed before, with 240 rows for 160 in two pairs.

**Cost.** A second read of each window of metrics that has such rows, or expired ones. Not measured.
