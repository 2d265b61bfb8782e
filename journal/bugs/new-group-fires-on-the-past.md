# A new rule fired on the past

**Found by.** The outside test of clients.

**How it showed.** An hourly rule fired for a condition that had ended 2 minutes before it was loaded.

**Cause.** A group without a checkpoint began with its latest time, up to an interval ago.

**Fix.** It begins with its first time after it was stored. That also mends a bug that the fault check had found on unreleased code: a group
whose evaluator died before its first checkpoint skipped to the present.

**Test.** `a_new_group_is_not_evaluated_for_times_before_it_was_stored` and
`a_group_whose_first_checkpoint_was_never_stored_leaves_out_no_time`.

**Cost.** A new group shows as `unknown` for up to an interval, as in Prometheus. The test of kube-prometheus's rules waits 200 simulated
seconds for that, not 30.

**What did not work.** A first evaluation at once, off the grid, was dropped on paper: it breaks the even spacing of samples, and a large
file would run all its groups together.
