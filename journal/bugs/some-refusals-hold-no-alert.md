# Some refused senders still count as stopped

**Found by.** An outside test of the fixes after 0.6.0.

**How it showed.** A true alert resolved while its sender was retrying, in three ways.

**Cause.**

- The alert reads a series that a group with `source_tenants` records. It waits only for its own tenants' refusals, and so resolves after 5.5 minutes.
- A spell of refusals runs out by the clock, even while no node runs. After a stop of 62 s, the refused times before it are settled as empty.
- A gateway that has restarted while the provider of sign-on is down gives 503 from its guard, before the path that notes refusals.

**Fix.** **Open.**

**Test.** In `by-hand/`, `refused_source_tenant_resolves_an_alert.py`, `long_stop_ends_a_spell_of_refusals.py` and `provider_outage_resolves_an_alert.py` are expected to fail.
