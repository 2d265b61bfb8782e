# An opening makes ended series count for another hour (open)

**Found by** an outside test of limits across restarts.

**How it showed.** A tenant's 1,000 series had ended 70 minutes before, in a database that another tenant kept busy. After a restart they filled its limit, and 500 new series got 400.

**Cause.** An opening reads only the newest blocks. For every other series it has a bound, the end of what it has not read, and the limit takes that for the time of a sample.

**Why it is open.** No fix was tried. Leaving such series out of the count would let a tenant pass its limit after each opening. The files would have to be asked for their last samples before a final refusal, as they are for collisions.

**Test.** `known_issue_series_that_ended_over_an_hour_ago_do_not_count_after_an_opening`.
