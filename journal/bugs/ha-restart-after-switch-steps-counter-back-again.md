# A lagging replica stepped a counter back before a restart

**Found by** the outside test of metrics.

**How it showed.** With 90 s of skew, the listing fell twice for one restart, and `increase` was 2,318 for 2,220. 0.4.0 had it right.

**Cause.** Each replica's own growth was added, also where both had seen the same growth under different dates. The test and the promise had been weakened to allow that.

**Fix.** Readings that are older than one already read are left out. The test and the manual are strict again.

**Test.** `nor_is_it_beside_a_restart_or_where_the_target_answers_for_less_than_the_skew`, `a_raw_counter_never_steps_back_in_a_listing_or_a_graph` and `no_growth_counts_twice_however_the_clocks_differ`, which failed before.

**Cost, and what did not work.** See [the order of readings](../ha-order.md).
