# A line counted twice in one run under faults (open)

**Found by** the last outside check of clients' requests, on `b2bf6013`.

**How it showed.** With seed 403, several answers held two copies of a line that was owed once. Its time was a whole second. All 40,913 checks of durability held.
Five other runs on that commit passed: the same checker with seed 402, `treering-faults` on `mixed` with seed 401, and checks of deletions, fresh reads and aggregations.

**Cause.** Not traced. [Whole-second lines that are batched anew](rebatched-whole-seconds-double.md) can count twice, but this has not been shown to be that case.

**No fix was tried,** and no test shows it.
