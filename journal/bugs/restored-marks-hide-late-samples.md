# A missing file of marks hid late samples for good

**Found by.** The outside test of the operator's tools.

**How it showed.** A small file of marks was missing while its series ended. Its samples from before its first were never returned again.

**Cause.** Compaction went on without the file, and retired the series' labels with the start that they were first written with. No mark is ever
applied to retired labels.

**Fix.** A database plans with a tombstone in place of a missing file, and no series is retired while a file of marks has one.

A kindred fault was beside it. Merged runs of samples were planned apart from flushes, so a merge could span a flush that had been missing,
and a newer value come to win over that flush's. Each stretch of one kind is now planned alone.

**Test.** `losses::no_series_is_retired_without_a_missing_mark_of_its_late_sample` found 1 series of 400 before the fix.
`no_merge_of_samples_spans_a_run_that_it_leaves_out` failed too.

**Cost.** Ended series' labels stay among the living until the file is restored or given up.
