# An aggregation of relabelled series held them all (fixed for one call under `by`)

**Found by** an outside test of [the fix for `quantile`](quantile-holds-all-points.md).

**How it shows.** With 100,000 series and 8 MiB, `avg by (y) (label_replace(g, …))` gets 422, and `avg by (zone) (g)` is answered. The manual did not name relabelled series among those that are held.

**Cause.** `label_replace` and `label_join` run on the querier. They can make two series equal, which must be merged if they take turns and is an error if they do not. No shard can see that alone.

**Fix.** Two series can become equal only if one had the target label before. So after such a 422, `engine/regroup.rs` has the shards group by the call's sources and target too.
If no group has the target, it relabels the groups and merges them. Shards get a task that 0.3.0 knows. Two real nodes answered the query above, also with one on 0.3.0.

**Cost.** Such a query runs twice. One that fits runs once, as before. The operands beside it are read one at a time.

**A second fix.** An outside test found that the first attempt took the memory of an operand that ran beside it, so 14 of 30 equal requests got 422. A quantile had made the same mistake, and has the same cure.
The next found the same for two scalar arguments, as of `clamp`. Those are now always read in turn.
`no_operand_is_read_beside_one_that_finds_out_what_fits` failed before.

**An overwritten label.** Series cannot become equal if their groups stay distinct, which replaces the test of the target. If groups do merge, as when a port is cut from `instance`,
a third reading compares [fingerprints](aggregations-of-several-names-hold-series.md), so that a query which must fail still does, and with the same message.

**Still open.** It serves `sum`, `avg` and their like, with `by`, directly around one call on a selector or its per-series functions, and not `__name__`. The source's values must be few enough to fit as groups.
Relabelling on the shards would serve every case. It was not built, since a scan knows a series' group by labels that no stage may change.

**Tests.** In `choosing`, `an_aggregation_of_relabelled_series_needs_no_memory_for_them` failed before. Its query with an overwritten label was an expected failure.
`relabelled_series_that_do_not_fit_are_refused_only_if_they_become_equal` compares random near twins with the answer in ample memory.
