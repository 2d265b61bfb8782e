# After a restart, running totals held back their siblings' alerts

**Found by** the outside test of rules. 0.5.0 passes.

**How it showed.** A group had five running totals, and one sender was always 20 s late. After a minute's stop, the totals never came to the present, and an alert on a plain rule stayed firing for minutes.

**Cause, fix, test and cost.** Those of [the revisions that never ended](recursive-rules-starve-revisions.md). With that fix the script sent all six episodes within 4 s.
