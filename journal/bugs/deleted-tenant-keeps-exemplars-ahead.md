# A deleted tenant kept exemplars that were dated ahead

**Found by** the outside test of the operator's tools, as a new input for [an earlier fix](deleted-tenant-keeps-fast-senders-records.md).

**How it showed.** An application's clock was 90 s fast. Its exemplars, with their series' labels, showed after the deletion.

**Cause.** The search for the tenant's last record left out exemplars, which the application dates, while Prometheus dates the samples.

**Fix.** It includes them.

**Test.** `nor_an_exemplar_that_is_dated_ahead_of_its_sample`.

**Cost.** One more query in each step of the search.
