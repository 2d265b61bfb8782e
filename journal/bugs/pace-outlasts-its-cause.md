# A gateway's pace outlasted the want of cores, if senders timed out early

**Fixed:** [credit](../credit.md) has replaced that limit.

**Found by** the outside test of the core, in [the limit that ends a collapse](collapse-short-of-cores.md). 0.3.0 has no such limit.

**How it showed.** Writers were starved for 30 s, and 200 senders timed out at 4 or 5 s. Most writes got 503 for 25 to 79 s after the writers had recovered. It was 13 s with a time-out of 30 s, and
2 s in 0.3.0. Nothing was lost.

**Cause.** Requests wait in order, so each that is let through has waited nearly 4 s, and its sender leaves before the answer. Only a stored request raised the rate.

**Fix.** So does one that ends within 1.5 s unstored, once no writer has been busy for 8 s. The finder's script now has its last failure after 23 and 24 s.

**Test.** `sim::overload::nor_for_senders_that_leave_after_four_seconds` needed 22 s before, and now 12.

**Cost.** While the overload lasts, such senders store less. In six simulated cases the change was from 2% more to 23% less. The collapse was run again only in simulation.
Recovery is still slower than 0.3.0's.

**An attempt that was dropped** did not wait for the 8 s. The script recovered in 14 and 19 s, but those cases stored 20 to 73% less, since a request that ends early hears no refusal.

**Not tried.** Letting the newest request through first.
