# Tenants that another product's header named all shared one

**Found by** an outside test.

**How it showed.** A proxy with one credential set `AccountID`, as it had for VictoriaLogs. All its tenants landed in `anonymous`, and read each other's lines.

**Cause.** Unknown headers are ignored, and the credentials then decide the tenant.

**Fix.** A request with no `X-Scope-OrgID` gets 400 if it has `AccountID`, `ProjectID`, `THANOS-TENANT` or `X-Tenant`. Refusing them always would lose the records of two harmless senders: one that sends the other product's default, such as `AccountID: 0`,
and one that sets both headers while it writes to both stores. Mapping the headers to tenants would be a second way to name one, which every proxy in front would have to know of.
Two `X-Scope-OrgID` with different values are refused too. The first used to count, so a proxy that added its own after the client's left the choice to the client.

**Test.** `access::headers_that_may_mean_different_tenants_never_share_one`.

**Cost.** Four look-ups of headers for a request that names no tenant. A sender that has such a header loses its writes, with a message, until it names its tenant.
