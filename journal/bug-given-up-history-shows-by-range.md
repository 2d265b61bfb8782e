# After labels were given up, a series' history showed or not by the query's range

**Found by** an outside test of the operator's tools.

**How it showed.** A slot was lost and restored. Later the file of living series' labels was lost over a restart, and given up. A wide query then returned all ten of a series' samples, and a
narrow one none of its three.

**Cause.** A restored slot stores its series' labels again, with its own times alone. A query that overlapped those found the id, and read all of its samples. Any other pruned that copy.

**Fix.** Where a file of labels has been given up, a query or a late write within its times looks through the labels of all those times. So the history is there in every range, and a second value for it is refused.

**Test.** `gaps::a_history_that_only_a_gaps_labels_still_name_is_the_same_in_every_range` found 1 of 11 samples before.

**Cost.** Such a query reads that database's labels of ended series too, and fails by name if a file of them is lost.

Hiding the samples outside the copy's times would also be consistent, but would put a check in every read to withhold sound records.
