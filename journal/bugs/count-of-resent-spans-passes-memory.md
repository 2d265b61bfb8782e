# A count of resent spans can lack memory

**Found by** the outside test of the fixes to storage.

**How it showed.** On a node of 512 MiB, after 240,000 wide spans had all been resent, `{} | count_over_time()` got 503 in 6 of 6 tries. Twice as many distinct spans were counted. 0.5.0 does the same.

**Cause.** It has not been traced.

**Still open,** with no test in the project. No fix has been tried.
