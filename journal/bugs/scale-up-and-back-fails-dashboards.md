# Four writers that grew to sixteen and shrank back fail their earlier load

**This is mostly fixed.** Such a query still costs over twice the CPU, and 1 of 11 runs still failed some.

**Found by** the outside test of cutovers.

**How it showed.** Sums over 15 minutes of one large metric took half of four cores. After a cutover to 64 ranges and twelve departures, an answer cost 78 ms of CPU in place of 33, and 177 of 912 queries got 503.

**Cause.** Leavers' ranges go to the lightest owner, so each survivor has some of every quarter of the metric. It then [read all of the older blocks](each-new-range-reads-whole-old-metric.md).
Now it reads them once, but has most unflushed samples copied, and a copy of a new series has all its labels, which the reader must parse and hash.

**Earlier attempts,** one run each.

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

**Why the queue did not clear.** Nodes that were 65% busy needed over 100%, and three things kept it so.

| Cause | Fix | Test |
| --- | --- | --- |
| Only windows of up to 7 minutes shared a scan, though finding the series is what a cutover makes dear | Those of 10 to 65 minutes share with others of their length (`promql/src/scan/shared.rs`) | `shared_scans::long_windows_across_a_cutover_share_scans` |
| A task of known cost queued before it joined a scan, so a queue led to little sharing | It joins first. A scan skips members that have left | `queries_of_known_cost_share_a_scan_while_they_wait_for_a_core` |
| Evenly busy nodes swapped about a third of their tasks, since a queue empties while its tasks wait for copies | A taker goes by its queue of the last second. A gathered task moves neither to a leaver, nor to a node with as many of the query's tasks | `a_gathered_task_moves_only_to_a_worker_that_stays_and_has_fewer` |

The first two tests fail without their fixes. The third tests a new function. A leaver's range now also goes to the owner with most ranges of its name
(`sim::balance::a_large_names_ranges_mostly_stay_together_as_writers_join_and_leave`, which was expected to fail).

| Build | Machine | Failed, of the queries in the 30 s from the departures |
| --- | --- | --- |
| Before | Busy | 1,300 of 2,547 |
| Long windows share | Busy | 440 of 2,522, and 349 of 2,468 |
| Also joining first, the recent queue, and placement | Busy | 40 of 2,373 |
| Also the rule for gathered tasks | Busy | 6 of 2,568 |
| Also a wait of 1 s for the scan before, not 250 ms | Quiet | None in ten runs, and **11 of 2,309** in one |

No answer was wrong, and the control passed. The unfixed build was not run on the quiet machine.

**Cost.** A long task waits up to a second for an earlier scan of its selector, and a shared scan reads no summaries. On four nodes, a gathered task stays with a busy worker.

**Left.** With no queue an answer costs 53 ms against 23. The nodes stay full, and the slowest query of a departure took 0.7 to 3.2 s. Queries whose selectors all differ gain nothing from sharing.
No test in the project shows the 503s, which need a load that is fitted to quiet cores. The next thing to try is to keep a selector's join of the ended epoch between queries.

**A wrong guess** was that the handoffs stall queries. At a quarter of the load none took over 0.2 s.
