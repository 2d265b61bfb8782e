# `!= ""` counted all compacted lines

**Found by** the outside test of clients.

**How it showed.** A count with a dashboard's empty variable was 0 before a compaction, and every line after it.

**Cause.** Totals were used if every leaf of the filter tested a label. This filter has no leaf, and passes nothing.

**Fix.** Totals are not used for a filter that passes nothing.

**Test.** `a_filter_that_no_line_passes_counts_none_of_a_compaction`, which failed before.

**Cost.** None.
