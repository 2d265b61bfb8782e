# Span metrics summed the tenants of a query

**Found by** the outside test of suspected faults.

**How it showed.** As `a|b`, `{__tenant_id__="a"}` gave nothing for 3, and `!=` gave 8 for 5.

**Cause.** One table was derived from all tenants' spans, above the layer that adds the label.

**Fix.** Each tenant has its own tables, and is read as a member.

**Test.** `tenants_that_share_names_and_trace_ids_are_neither_mixed_nor_repeated`, which failed before.

**Cost.** The tenants are read in turn.
