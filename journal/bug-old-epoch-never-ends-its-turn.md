# An old epoch of several ranges never ends its turn (open)

**Found by** the outside test of [the turns that large old epochs take](bug-late-write-wakes-too-much.md), with no fault.

**How it shows.** A writer is near its limit of series. An old epoch of two ranges, which woke at different times, keeps getting late samples. A sample for an older
epoch got 503 for all of 280 s, which is over seven turns, against 108 s in the control. Nothing is lost.

**Cause.** Turns end for each database. The coordinator passes over a waiter that does not fit, and lets a range back in while its sibling is open, so the epoch is
never wholly dormant.

**No fix has been tried.** While an overdue waiter does not fit, nothing large that asked later should wake.

**Test.** None yet. The outside script takes 480,000 series and five minutes.
