# After labels were given up, a series' history showed or not by the query's range

**Found by** an outside test of the operator's tools.

**How it showed.** A slot was lost and restored. Later the file of living series' labels was lost over a restart, and given up. A wide query then returned all ten of a series' samples, and a
narrow one none of its three.

**Cause.** A restored slot stores its series' labels again, with its own times alone. A query that overlapped those found the id, and read all of its samples. Any other pruned that copy.

**Fix.** Where a file of labels has been given up, a query or a late write within its times looks through the labels of all those times. So the history is there in every range, and a second value for it is refused.

**Test.** `gaps::a_history_that_only_a_gaps_labels_still_name_is_the_same_in_every_range` found 1 of 11 samples before.

**Cost.** Such a query reads that database's labels of ended series too, and fails by name if a file of them is lost.

**The fix was incomplete,** as an outside test of it showed. A given-up file of *ended* series' labels left no tombstone, so nothing widened the search. A second value was then stored, one sample read 5 in a wide
query and 555 in a narrow one, and `fsck` blamed a sound file. Every file of labels now leaves one: `gaps::so_it_is_if_the_labels_were_given_up_after_their_series_ended` failed before.
Until retention takes it, `fsck` does not check that database's samples against their series' lives. A file that an earlier release gave up has left no trace, and is not mended.

Hiding the samples outside the copy's times would also be consistent, but would put a check in every read to withhold sound records.
