# A matcher on `original___tenant_id__` saw no such label

**Found by** the outside test of queries.

**How it showed.** Across tenants, `="east"` gave no series and `!="east"` both.

**Cause.** The label was renamed in results, but not in matchers.

**Fix.** Matchers are renamed back.

**Test.** `tenants_that_share_names_and_trace_ids_are_neither_mixed_nor_repeated`, which failed before.

**Cost.** A stored `original___tenant_id__` now always gains another prefix across tenants. It used to only beside a stored `__tenant_id__`, which no renaming of a matcher could follow.

**What the first fix missed.** The outside script still failed, since its series are recorded. Those and HA pairs are planned again with margins, which renamed the matchers twice.
