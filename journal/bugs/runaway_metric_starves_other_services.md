# On default flags, a runaway metric left its tenant's other services no room

**Found by** the outside test of teams that share a cluster.

**How it showed.** One metric filled `--tenant-series`, and every new pod of the tenant's other services lost even `up`.

**Cause.** [The room beside a runaway](../tenant-limits.md) existed only under `max_global_series_per_user`.

**Fix.** It holds on each writer too, both for the tenant's limit and for the bound that tenants share. Once a metric or service with a tenth of the tenant's series there, and at least 1,000, has been refused, the rest get a tenth of what the largest has.
A large metric gets none of that. The small metrics of a large service get only the first half, since the service may be the tenant's only one, or its `_sum` and `_count` may be running away too.

**A first attempt** took any large metric for a runaway. An outside check then found 1,100 series under a limit of 1,000, beside a metric that had merely filled the limit.

**Tests.** `limits::a_runaway_that_fills_a_writers_limit_leaves_a_tenth_more_to_the_rest_of_its_tenant` failed before, and `tenants::a_runaway_metric_leaves_room_for_other_services` was an expected failure.

**Cost.** A tenant can have 110% of the limit on a writer. A second tenant then has room for 27% of the default, and not 33%.

**Not covered.** A takeover that brings a tenant past 110% on a writer uses up that room.
