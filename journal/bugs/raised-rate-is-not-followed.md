# A throttled tenant did not get a rate that was raised

**Found by** the outside test of [the shared rates](one-gateway-gets-a-share-of-the-rate.md), which caused it. It was never released.

**How it showed.** A tenant had sent 20,000 samples under a rate of 10. After that was raised to 1,000, it got 503 for all of the 35 s that were watched.

**Cause.** The coordinator learned a rate only from a report of what was taken, and a throttled flow takes nothing.

**Fix.** A gateway also reports the flows that it has refused, with their present rates.

**Test.** `within_limits::a_throttled_tenant_follows_a_rate_that_is_raised`.

**Cost.** None measured.
