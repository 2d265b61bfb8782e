# Deleting another metric's series stopped a rule's revisions

**Found by** the outside test of rules. 0.5.0 passes: [the fix that keeps samples whose input is gone](deleting-input-erases-recorded-series.md) brought it.

**How it showed.** A sender of `raw` was 40 s late while `{user="gone"}` was deleted, which matched only another metric. 9 of 13 samples of `sum(raw)` never got its records.

**Cause.** The selectors could not rule out that `raw` had that label. Such times are frozen until an evaluation finds them unchanged, and the late records came first. What had been found unchanged was also forgotten at each restart or move.

**Fix.** A deletion of series that does not name its metric first looks up the names that it matches, and stores their hashes. A rule that names other metrics ignores it. A checkpoint holds the times that were found unchanged.
A series that first appears between the look-up and the deletion is treated as if the deletion had come first.

**What was rejected.** Revising the times that a late write touched, whatever was deleted. Writes are known only by database and time, so any late sender would have erased recorded samples.

**Tests.** `revisions::a_deletion_that_finds_only_other_metrics_keeps_back_no_revision` on a real node, and `erasures::nor_after_a_restart`.

**Cost.** Such a deletion makes one more look-up, for 5 s at most, and takes up to 1 kB more in the policy. Checkpoints are about 60 bytes longer for each rule, for a day after a deletion.

**Other series of the rule's metric, and lines.** A deletion now also lists the series or streams that it matches, up to 10,000. It stores at most 48 hashes, of the labels that they all have and of those labels' values.
A rule ignores it if each selector asks for other values of such a label, by `=` or a list. The values' hashes have 16 bits, so they give no deleted text away, and a collision only keeps a sample as it is.
A label that some series lack proves nothing, since a look-up hides those of replicas.
`revisions::nor_does_one_that_finds_only_other_series_of_the_metric` and `…_other_streams` failed before. Each deletion of series or lines costs one more look-up, for 5 s at most.

**Still open.** If a rule excludes the deleted series only by a pattern or a negation, or excludes deleted lines only by a filter, a record that arrives before its time has been found unchanged is left out. So it is after a larger deletion, or a failed look-up.
`known_issue_even_if_a_pattern_excludes_what_it_found` shows it. A pattern needs the deleted labels' text, which must not stay in the policy. The deletion could try each rule's selectors itself. That has not been tried.
