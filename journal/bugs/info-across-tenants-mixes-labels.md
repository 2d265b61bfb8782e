# `info` gave one tenant's series another's labels

**Found by** the outside test of clients.

**How it showed.** Two tenants had the same `job` and `instance`. As `a|b`, a's series got b's version, or the query got 422.

**Cause.** The join ignored `__tenant_id__`.

**Fix.** Across tenants, a series that has that label takes only its own tenant's info series.

**Test.** `tenants_that_share_names_and_trace_ids_are_neither_mixed_nor_repeated`, which failed before.

**Cost.** None.
