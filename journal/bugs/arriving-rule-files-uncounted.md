# Rule files that were still arriving counted against no limit

**Found by.** The work on [rule-file-memory](rule-file-memory.md).

**How it showed.** Any number of slow requests could each hold 16 MiB.

**Cause.** A body was counted once it was whole.

**Fix.** It is counted as it arrives, past its first 64 KiB, and must be whole within 60 s.

**Test.** `files_that_are_still_arriving_count_towards_those_that_wait` failed before.

**Cost.** Four slow senders can have other files of over 64 KiB refused with 503, for a minute at a time.
