# The series limit was counted for each range apart in an old epoch

**Found by.** The outside test of metrics.

**How it showed.** A writer held 4,000 series under a limit of 1,000, and reported 1,000.

**Cause.** Counts were kept by the epoch's start, which a table took from the bounds of its first write. Those are cut at the retention floor, which
moves.

**Fix.** A table asks its log for the number of the epoch.

**Test.** `limits::the_ranges_of_an_epoch_share_one_count_while_the_floor_moves` refused nothing before the fix.

**Cost.** None.
