# Deleting another metric's series stopped a rule's revisions

**Found by** the outside test of rules. 0.5.0 passes: [the fix that keeps samples whose input is gone](deleting-input-erases-recorded-series.md) brought it.

**How it showed.** A sender of `raw` was 40 s late while `{user="gone"}` was deleted, which matched only another metric. 9 of 13 samples of `sum(raw)` never got its records.

**Cause.** The selectors could not rule out that `raw` had that label. Such times are frozen until an evaluation finds them unchanged, and the late records came first. What had been found unchanged was also forgotten at each restart or move.

**Fix.** A deletion of series that does not name its metric first looks up the names that it matches, and stores their hashes. A rule that names other metrics ignores it. A checkpoint holds the times that were found unchanged.
A series that first appears between the look-up and the deletion is treated as if the deletion had come first.

**What was rejected.** Revising the times that a late write touched, whatever was deleted. Writes are known only by database and time, so any late sender would have erased recorded samples.

**Tests.** `revisions::a_deletion_that_finds_only_other_metrics_keeps_back_no_revision` on a real node, and `erasures::nor_after_a_restart`.

**Cost.** Such a deletion makes one more look-up, for 5 s at most, and takes up to 1 kB more in the policy. Checkpoints are about 60 bytes longer for each rule, for a day after a deletion.

**Still open.** If the deletion matches the rule's own metric or over 100 metrics, or is of lines, a record that arrives before its time has been found unchanged is left out.
`known_issue_nor_does_one_of_another_pod_just_before_a_late_record` shows it. To tell, the deletion would have to keep the labels of what it takes.
