# One dashboard was answered wrongly in a surge

**Open. The cause is not known, and no test shows it.**

In one of three runs of `NODE_CORES=2 SHORT=1 scripts/incident` on 85e5907f, the benchmark judged one answer wrong between seconds 30 and 70. Nine nodes joined then, a new epoch began, and series came in waves.
The audit was exact. Only the run's table was kept, so the query is not known, nor whether the product or the checker erred. `bench.log` has the query and both answers after `WRONG ANSWER`: keep it.

| Tried | Result |
| --- | --- |
| Six more runs of the first 76 s, on the same commit and kind of machine. Two were cut short after 64 s | None wrong |
| Eleven readers of two hot selectors, with 309,000 new series, 6 scalings and 11 stops | 15,553 answers, none wrong |
| Two or three readings each of hot selectors, and one of the result cache at followers, lazy unpacking, reads across a handoff, ribbon filters and the benchmark's panels | Nothing found |

No run on nodes of one core has shown it, which may point to a race between threads. Lazy unpacking is not cleared, since the outside check missed a fault that was planted there.
Span counts for short ranges were new in that commit, and their first files appear just after a cutover.
