# After a short stop, records past a tenant's retention showed

**Found by** the outside test of retention.

**How it showed.** With a tenant's retention of an hour and a stop of 90 s, samples that had expired 50 s ago were returned, and another as old was accepted.

**Cause.** Tenants' retentions counted back from the map's `aged`, which catches up slowly because files are purged by it. Only the cluster's retention [hid ahead of that](expired-records-after-a-stop.md). A restored map has an old `aged` too.

**Fix.** Both hide and refuse by `Age::for_period`: the present, but no further ahead of what is deleted than half of the period, or an hour.

**Test.** `what_a_tenants_retention_took_during_a_stop_is_hidden_and_refused_at_the_start`, in the simulation.

**Cost.** While the store's clock and most nodes' are all ahead, a tenant's records are hidden early, up to that lead. Nothing is deleted early.

**Rejected.** Using the cluster's lead for all. With wrong clocks, its 15 days would hide all of a tenant that keeps a week, and refuse its current records.
