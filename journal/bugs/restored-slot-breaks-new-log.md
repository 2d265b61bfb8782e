# Restoring a slot made a sound log unreadable

**Found by.** The outside test of the operator's tools.

**How it showed.** After a lost slot was put back, the database called a slot of its new log damaged, and every sample from there on failed for good.

**Cause.** The gap was replayed into an ordinary table, whose flush ended a series that the real table was still writing to. The next opening did
not know that series.

**Fix.** A gap has a table of its own kind, `table/gap.rs`. It knows no series, and takes each name in the records as it comes. Its flush looks
the names up in all files of labels, and writes the samples, and the labels again with a start and an end. It writes no mark and no
living series, so a restoration cannot change which ids a log may name.

**Rejected.** Keeping both tables from ending series while a gap is open fixes the case that was found. But a series that the gap defines anew would
still displace the id that the new log uses, a file of labels that was lost at the same opening would leave the gap's series unknown for
good, and the writer's memory would grow for as long as the slot is away.

**Test.** `gaps::a_restored_gap_adds_its_samples_and_takes_none_while_series_end_and_come_back` runs 60 seeds, and checks each sample by a query of
its own millisecond and by a conflicting write, before and after compaction. `a_gap_waits_for_labels_that_were_lost_with_it_unless_they_are_given_up`
has the double loss. Both failed with "an unknown series" before the fix.

**Cost.** A restoration reads the living labels twice, and stores those of the gap's series again.
