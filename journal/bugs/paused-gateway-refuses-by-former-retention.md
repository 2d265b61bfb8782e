# A gateway that woke from a pause refused by a former retention

**Found by** the outside test of the operator's tools. 0.5.0 passes, since its policy did not age by the clock.

**How it showed.** A tenant's retention went from 1 h to 24 h while a node was paused. On waking it refused sound lines for good, as `too_old`.

**Cause.** Only drops were confirmed with the bucket.

**Fix.** So is each final refusal that rests on the tenant's limits.

**Test.** `one_that_cannot_confirm_a_tenants_retention_refuses_nothing_for_good`.

**Cost.** Such a request shares a read of the map, and gets 503 while there is none.
