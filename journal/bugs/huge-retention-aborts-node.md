# The longest retention or max-future aborted nodes

**Found by.** The outside test of the guards.

**How it showed.** `settings --retention 18446744073709551615s` aborted its node. As a max-future it aborted the coordinator 150 s after
each start.

**Cause.** Two additions of durations overflowed.

**Fix.** Both saturate, as every other use did. A limit would have left a cluster that already stores such a value in its loop.

**Test.** `sim::retention::the_longest_retention_and_max_future_stop_no_node`, which failed before.

**Cost.** None.
