# Some refused senders still count as stopped

**Found by.** An outside test of the fixes after 0.6.0.

**How it showed.** A true alert resolved while its sender was retrying, in three ways.

**Cause.**

- The alert reads a series that a group with `source_tenants` records. It waits only for its own tenants' refusals, and so resolves after 5.5 minutes.
- A spell of refusals runs out by the clock, even while no node runs. After a stop of 62 s, the refused times before it are settled as empty.
- A gateway that has restarted while the provider of sign-on is down gives 503 from its guard, before the path that notes refusals.

**Fix.**

- An alert waits for the senders of every tenant from which its own tenants' groups record. A group that reads such a group is in doubt for as long: without that, it settled the empty times, and a chain of two still resolved. A group that reads a LogQL group had the same mistake within one tenant.
- A spell that was not over when an outage began lasts until that has ended. The probes already carried it.
- The guard's 503 is noted too. Its sender's tenant is not known, and a header could name any, so all flows wait.

**What stays.** Through three groups, the last knows of no sender, and settles. Doubt would have to pass from checkpoint to checkpoint. Following the rules instead takes a pass over all groups for each rule that is read, and thousands can record one metric.

**Test.** In `late_senders`, `refusals_hold_an_alert_on_what_is_recorded_from_that_tenant_for_others`, `refused_lines_hold_an_alert_on_what_is_recorded_from_their_count` and `and_across_an_outage_that_is_longer_than_a_senders_back_off`. In `sign_on`, `no_alert_ends_while_a_senders_token_cannot_be_checked`.
All four failed before. `known_issue_refusals_hold_an_alert_through_any_chain_of_groups` is expected to fail.

**Cost.** While a provider is down and a sender retries with a key that a gateway lacks, no tenant's alert ends, for up to an hour. Such a token need not be genuine.
While any sender is refused, each group and each alert on recorded series makes one pass over the catalog after each change of rules. That was not timed. A group that reads either kind waits for all signals of their tenants.
