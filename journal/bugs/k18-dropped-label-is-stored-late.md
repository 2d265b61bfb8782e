# A dropped label was stored in samples from before all others

**Found by** an outside test.

**How it showed.** After `drop_labels: [email]` had returned, a lagging sender's new series were stored with that label, although they were dated before every stored sample.

**Cause.** Former rules held for all times before the new ones' start. They need only hold where a sample may be stored, since only there can a resend count twice.

**Fix.** The second step of a change also gives the new rules [the times before the oldest sample](../relabelling-by-time.md#the-times-before-the-oldest-sample). Between a tenant's oldest and newest sample the former rules stay, and `--relabel-older` overrides that.

**Test.** `relabelling::rules_reach_the_times_before_a_tenants_oldest_sample`, and `a_backfill_that_goes_ever_further_back_counts_once_through_changes_of_rules` in the simulation.

**Cost.** While a change is under way, affected samples of all former periods wait, and not only those of the last. The look-ups share the 10 s that the search for the newest sample had.
