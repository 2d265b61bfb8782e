# A gateway's pace outlasts the want of cores, if senders time out early (open)

**Found by** the outside test of the core, in [the limit that ends a collapse](bug-collapse-short-of-cores.md). 0.3.0 has no such limit.

**How it shows.** Writers are starved for 30 s, and 200 senders time out at 4 or 5 s. Most writes get 503 for 25 to 79 s after the writers have recovered. It is 13 s with a time-out of 30 s, and
2 s in 0.3.0. Nothing is lost.

**Cause,** as read in the code. Requests wait in order, so each that is let through has waited nearly 4 s, and its sender leaves before the answer. Only a stored request raises the rate.

**Not tried.** Letting the newest through first, or raising the rate for a request whose sender left while no writer was busy. Either must also be run against the collapse.

**Test.** `sim::overload::known_issue_nor_for_senders_that_leave_after_four_seconds`, which is expected to fail.
