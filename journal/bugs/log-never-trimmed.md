# A log that fell behind in its trimming was never trimmed again

**Found by** the outside test under stress (`log_never_trimmed`).

**How it showed.** Without bulk deletion, one DELETE in a hundred failed for a while. Afterwards the node sent 100 DELETEs a second for good,
the bucket kept every later slot, and nothing was logged.

**Cause.** A deletion told only how many objects went, so after one failure the log began again from the same slot. A deletion ends after
60 s, and once 6,000 absent slots came first, it never reached the rest. The sweep of dead files had the same mistake. Other callers list again.

**Fix.** A deletion returns what may be left, and the log and the sweep try only that again. One that runs out of time is logged.

**Result.** The script's 9,000 slots take 8,925 DELETEs, and are down to 47 after 65 s.

**Test.** `what_one_deletion_leaves_does_not_hold_up_the_next`, for slots and for files. Without the fix, one slot that cannot be deleted
causes 30,404 deletions of 1,398 objects.

**Cost.** None.
