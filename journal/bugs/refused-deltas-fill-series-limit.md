# Deltas that were refused as expired or deleted filled the series limit

**Found by** the outside test of the core.

**How it showed.** A backlog of 1,200 series of deltas was past its `retention_series`. The tenant had no series under a limit of 1,000, and its next three deltas were refused as `series_limit`.

**Cause.** A claim is stored before its value, and no selector matches its hashed labels. [Dropped deltas](dropped-deltas-fill-series-limit.md) had the same fault.

**Fix.** The gateway first finds the request's erased rows, as it does for a write. A point whose rows are all erased is refused then, and makes no claim. Merely skipping its claim would store the value without one if the retention were raised meanwhile.

**Test.** `within_limits::deltas_that_are_expired_or_deleted_take_no_room` failed before, with 60 sound points refused.

**Cost.** Deltas are compared with the tenant's erasures twice, and a request that has erased ones is decoded twice. Such a point's exemplars go with it. `treering import` still copies the claims of deltas that its target erases.
