# A query of several tenants got 400 if its client offered HTTP/2

**Found by** an outside test.

**How it showed.** `curl --http2` and Java's client add `Upgrade: h2c`. With `X-Scope-OrgID: a|b`, they were told that only a query may name several tenants.

**Cause.** Any `Upgrade` header was taken for a live tail.

**Fix.** Only an offer of `websocket` is, or a `CONNECT`.

**Test.** `access::an_offer_of_http2_leaves_a_query_its_several_tenants`.

**Cost.** None.
