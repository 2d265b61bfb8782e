# A flush that turned late could hang for good

**Found by** the outside test of memory.

**How it showed.** After a burst of plain lines, an idle node answered every push with 503 "flushes of logs are behind" until it was restarted. `/ready` said 200, and nothing was logged.

**Cause.** A late flush moves to the lane of takeovers. Both lanes held it as a `futures::Shared`. If the first was in the middle of a poll, the second found it busy and went to sleep.
The flush then yielded, which woke only the first, and that had just been cancelled. `Joint` had been written for this very race, but this use was never converted.

**Fix.** The flush is a `Joint`. So are the two other uses of `Shared`, in ownerless reads and shared scans. Clippy now refuses `.shared()`.

**Test.** `a_flush_that_turns_late_in_the_middle_of_a_poll_ends` holds the first poll until the second lane has tried. It hung before. The two other uses have no test of their own:
neither race was seen, and the lint keeps them converted.

**Cost.** One allocation for each flush.

**What did not work.** The simulation cannot show it, since it has one thread and no poll overlaps another.

**Not done.** Nothing notices a flush that makes no progress, or moves its database. A limit of time would restart flushes that are merely slow.
