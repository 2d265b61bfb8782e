# Four writers that grew to sixteen and shrank back fail their earlier load

**This is open.**

**Found by** the outside test of cutovers.

**How it showed.** Sums over 15 minutes of one large metric took half of four cores. After a cutover to 64 ranges and twelve departures, an answer cost 78 ms of CPU in place of 33, and 177 of 912 queries got 503.

**Cause.** Leavers' ranges go to the lightest owner, so each survivor has some of every quarter of the metric. It then [read all of the older blocks](each-new-range-reads-whole-old-metric.md).
Now it reads them once, but has most unflushed samples copied, and a copy of a new series has all its labels, which the reader must parse and hash.

**Attempts,** one run each.

| Attempt | CPU for an answer, before and after | Failed |
| --- | --- | --- |
| Gathered tasks | 37 and 69 ms | 167 of 902 |
| Those, and a leaver's range goes to the owner with most ranges of the same name. Not kept | 46 and 94 ms | 226 of 758 |

In the simulation the second kept 44 of 64 ranges together, against 26. Its real run was on a busy machine, where queries failed even before the cutover, so it says little.

**Scattering is the smaller part.** At a light load, on four nodes that none joined or left, an answer 25 s after the cutover cost 148 ms, against 84 with no cutover in its time. A cutover that kept 16 ranges gave 129.
A profile shows no single cause: each series is found, matched and read once in each epoch, and with two minutes of samples that is most of the work. The script's nodes are three quarters busy before the cutover,
so neither placement nor cheaper copies would be enough.

Other queries, after twelve nodes had joined and left, at 4 a second. Each is one run on a busy machine, and no query failed.

| Query | ms of CPU with a cutover in its time | Without |
| --- | --- | --- |
| A count of lines | 128 | 110 |
| A selector that names no metric | 123 | 88 |
| Two tenants | 370 | 334 |

**Rejected.** Hot selectors of over 10 minutes would suit the script, but only because its series are young. With 15 minutes of samples, their views would not fit.

**To try next.** Keep a selector's join of the ended epoch between queries, since that epoch gains few series.

**Test.** `sim::balance::known_issue_a_large_names_ranges_mostly_stay_together_as_writers_join_and_leave` is expected to fail. It shows the scattering, and not the 503s.
