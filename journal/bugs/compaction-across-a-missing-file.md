# Compactions merged across a missing file

**Found by** the outside test of logs and traces, as `restored-trace-index-is-merged-out-of-order`.

**How it showed.** A file of the trace index was missing during a compaction, and then restored. About 5% of 7.3M traces were not
found.

**Cause.** The missing file was just left out of the list that engines plan on. So the rest of its run was merged, and the output took
the run's sequence, beside a file whose keys it overlapped. The runs on either side also became neighbours, and their merge gave newer
samples an older sequence than the missing file's.

**Fix.** `plan_around` plans each stretch of sequences between withheld files apart, and leaves their own runs alone. Files outside a
stretch are shown to its plan as tombstones.

**Test.** `sim::damage::no_compaction_merges_files_from_both_sides_of_a_lost_one` fails without it.

**Cost.** While a file is missing, a database ends in two more runs than it would.

Dropping the jobs that need the file is simpler, but a closed database has one job, and would not be compacted at all.
