# A pair with right clocks was dated anew by 195 s

**Found by** an outside test.

**How it showed.** One replica read 1 before and after a restart, and the other 3 and then 1. `increase(x[5m])` was a tenth of what either gave.

**Cause.** One replica saw no fall, so the dates were distrusted. The order in which the counter grew least put its earlier samples after the restart, and most of them out of the window.

**Fix.** The search for the least growth is deleted. Samples are dated anew only under [a proven skew](../ha-right-clocks.md#the-proof).

**Test.** `pairs::exact::a_counter_that_is_read_promptly_and_seldom_restarts_always_reads_the_splice` failed at seed 43. `a_window_reads_one_replica_or_the_splice` asks the same of young counters.

**Cost.** See [the decision](../ha-right-clocks.md#cost).
