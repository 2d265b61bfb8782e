# A pod whose labels changed twice had its active series refused

**Found by** the outside test of the core.

**How it showed.** One pod sent 600 OTLP series under a limit of 1,000. After one change of a pod label, any new series was refused. After the second, all of its own were.

**Cause.** Each variant of a series counted for an hour after its last sample, and only the second was exempt from refusal.

**Fix.** Stored series that a query shows as one have one place, which passes to whichever has the newest sample (`table/kin.rs`). The others are *superseded*, and count only against memory:
a tenant may have 16 times its limit of them on a writer, and all tenants share a second budget as large as that for active series. A series' second form is never refused. Nothing new is stored, so a takeover or a seed chooses the holder anew.

Exempting every variant would have been less code, but bounds no memory, and still refuses the tenant's other series.

**Tests.** Three in `metrics/tests/storage/kin.rs` failed before. They cover takeovers, a cutover, and a sender whose every request has a new variant.

**Cost.** By calculation, a writer whose tenants all churn can hold twice as many series as its limits say, and each recorded or varied series takes about 55 bytes more. Speed was not measured.
The two replicas of an HA pair still count as two.
