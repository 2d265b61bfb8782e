# After a cutover, each new owner of a metric read all of its older blocks

**Found by** the outside test of cutovers. At full size, [35 to 55% of the queries had failed](../query-overload.md) from the cutover on, for no known cause.

**How it showed.** 24 nodes had one metric of 120,000 series, and went to 96 ranges. With empty caches, a sum fetched 391 kB for 1 ms before the cutover, and 2,610 kB for 1 ms after it.

**Cause.** Tasks followed the newest epoch, which cuts a large metric by the hash of its labels. Files keep series by service and pod. So a task with a sixth of the keys needed every block.

**Fix** (`query/src/gathering.rs`). Where that would more than double a query's reads, its keys are cut as the earlier epoch was. The owner with most of them runs the task, and the others copy their unflushed samples.
That worker sees every ask of the selector, and hands a hot one back to be spread, since the owners then read the old blocks only to build their views. A task whose copies pass its memory is spread too.

Tasks also followed the old epoch until the map's time, which lags by seconds, had reached the cutover. They now go by the query's own end.

**Test.** `e2e::cutovers::the_files_of_a_metric_that_a_cutover_has_spread_are_read_once`. It first passed without the fix too, since it did not wait for the map's time to reach the cutover. The outside script now fetches 391 kB on both sides.

**Cost.** A gathered query uses as few nodes as before the cutover, and pays for the copies. With warm caches and a minute of history it saves no CPU: 76 ms against 71 on sixteen nodes, one run each.
A hot query makes one more call for each old range. An assignment has one more field, which 0.5.0 ignores, and then runs the task itself. With half of the nodes on 0.5.0, all 1,162 answers through twelve cutovers were right. The full size was not run.

**Not mended.** Selectors that name no metric, and queries of several tenants, still follow the newest epoch. So do lines and spans, whose repeated reads were not measured.

**Rejected on paper.**

| Option | Why not |
| --- | --- |
| Gather hot selectors too | A view cannot follow another node's live samples, so each query would copy them all |
| Views that follow other nodes | A call to every range for every query, and state at each owner |
| Let the querier tell which selectors are hot | Each sees only its share of the asks |
| Always follow the coarsest epoch | A few seconds of it at a window's start would cost a copy of all the rest |
