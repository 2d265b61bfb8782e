# A search across tenants listed a trace once for each

**Found by** the outside test of clients.

**How it showed.** `limit=1` gave two hits with one id. An earlier test had seen it once.

**Cause.** The tenants' hits were put in one list, and not joined.

**Fix.** Hits with one id are joined.

**Test.** `tenants_that_share_names_and_trace_ids_are_neither_mixed_nor_repeated`, which failed before.

**Cost.** None.

**As in Tempo,** each tenant's part of a trace is searched by itself. So `{front} > {back}` finds nothing if the two spans are in two tenants, and a hit lacks the tenants in which no span matched. A trace's key depends on its tenant, so its parts lie in different shards.
Tempo's frontend copies such a request for each tenant, and everything behind it sees only one (`modules/frontend/pipeline/async_handler_multitenant.go`, read in January 2027's source and not run).
`a_search_sees_each_tenants_part_of_a_trace_by_itself_and_a_fetch_sees_all` tests the documented behaviour.
