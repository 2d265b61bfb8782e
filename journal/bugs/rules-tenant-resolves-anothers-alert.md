# One tenant resolved another's alert

**Found by.** The outside test against the specifications.

**How it showed.** A rule with the label `tenant: shop` ended that tenant's alert in a shared Alertmanager.

**Cause.** The label was added only if the alert had none.

**Fix.** An alert whose `tenant` is not its own tenant gets `treering_tenant` too, which no rule can set. That holds for `anonymous` as
well.

**Test.** `no_tenant_can_give_an_alert_the_labels_of_anothers`.

**Cost.** Such alerts gain a label at the upgrade, so Alertmanager takes them for new.

**What did not work.** Overwriting `tenant` would break the routes of those who use the label for their own customers.
