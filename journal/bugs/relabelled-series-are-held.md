# An aggregation of relabelled series held them all (fixed for a new label)

**Found by** an outside test of [the fix for `quantile`](quantile-holds-all-points.md).

**How it shows.** With 100,000 series and 8 MiB, `avg by (y) (label_replace(g, …))` gets 422, and `avg by (zone) (g)` is answered. The manual did not name relabelled series among those that are held.

**Cause.** `label_replace` and `label_join` run on the querier. They can make two series equal, which must be merged if they take turns and is an error if they do not. No shard can see that alone.

**Fix.** Two series can become equal only if one had the target label before. So after such a 422, `engine/regroup.rs` has the shards group by the call's sources and target too.
If no group has the target, it relabels the groups and merges them. Shards get a task that 0.3.0 knows. Two real nodes answered the query above, also with one on 0.3.0.

**Cost.** Such a query runs twice. One that fits runs once, as before. The operands beside it are read one at a time.

**A second fix.** An outside test found that the first attempt took the memory of an operand that ran beside it, so 14 of 30 equal requests got 422. A quantile had made the same mistake, and has the same cure.
The next found the same for two scalar arguments, as of `clamp`. Those are now always read in turn.
`no_operand_is_read_beside_one_that_finds_out_what_fits` failed before.

**Still open.** It serves `sum`, `avg` and their like, with `by`, directly around one call on a selector or its per-series functions, and not `__name__`. The source's values must be few enough to fit as groups.
Where a label is overwritten, shards would have to send a hash and the steps of each series for the check, which was not built. Without the check, a query that must fail would be answered.

**Tests.** In `choosing`, `an_aggregation_of_relabelled_series_needs_no_memory_for_them` failed before. It also asks that series which become equal are still refused.
`known_issue_an_aggregation_needs_no_memory_for_series_whose_label_is_overwritten` is expected to fail.
