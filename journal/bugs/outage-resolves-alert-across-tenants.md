# An outage resolved an alert on another tenant's recorded series

**Found by** the outside test of rules.

**How it showed.** Alerts with `source_tenants` were resolved after an outage of 35 s. The same alerts in the recording tenant held.

**Cause.** Alerts and recording rules waited only for the groups of their own tenant.

**Fix.** Both wait for those of the tenants that they read.

**Test.** `an_alert_waits_for_the_recorded_series_of_a_source_tenant`.

**Cost.** One read of checkpoints for each source tenant that records an input.
