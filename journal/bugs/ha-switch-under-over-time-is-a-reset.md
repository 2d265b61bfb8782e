# A missed scrape under `max_over_time` in a subquery read as a reset

**Found by** the outside test of samples.

**How it showed.** `increase(max_over_time(x[2m])[20m:15s])` of a pair gave 1,014,901 for 1,215.

**Cause.** Each inner window chose its own replica, and the next one's newest sample could be the older reading. Only instant selectors were told that they feed a counter. A nested subquery forgot it too.

**Fix.** Under a counter's subquery, at any depth, windows slide over one fixed series.

**Test.** `a_switch_is_no_reset_in_a_subquery_of_any_expression`, with five more expressions, which failed before.

**Cost, and what did not work.** See [the order of readings](../ha-order.md). A new kind of read would have failed on nodes of 0.5.0 during an upgrade, so the flag follows the task as a byte.
