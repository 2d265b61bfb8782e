# A tenant within its series limit was refused for good beside other large tenants

**Found by** comparing the guarantees with the rest of the manual.

**How it showed.** With one tenant at the default limit, a second lost every series past a third of its own, with a 400 that said it was at its limit.

**Cause.** All tenants on a writer share 1.5 times the default limit, which bounds its memory. That bound and the tenant's own gave one refusal.

**Fix.** The shared bound gives 503, and names the cause and the cure. The request's other rows are stored. The bound also leaves any tenant free until
all have 4/3 of the default. Else a flood beside one small tenant would meet it just before its own limit, and be held up where it should lose only its new series.

**Test.** `limits::a_tenant_within_its_limit_waits_for_a_full_writer_and_is_not_refused_for_good`, which failed before the fix.

**Cost.** A Prometheus repeats such a request before any other, so its established series wait too, until writers are added. A gateway of 0.3.0 still answers 400.
