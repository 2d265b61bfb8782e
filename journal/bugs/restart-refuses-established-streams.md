# After a restart, streams that had been sending all along were refused for good

**Found by** the outside test of the operator's tools. A tenant had 490 and 200 streams in two services, under a limit of 1,000. After a rolling
restart the smaller happened to send first, and 90 streams of the larger got a final 400 from then on.

**Cause.** A service gets a new stream only while it has fewer than the tenant has left, so what fits depends on the order of arrival, and only one
process knew which streams were established. After a cutover or a rebalance, the streams that had left also counted for up to 20 minutes beside those that came.

**Fix.** For 30 minutes after tables come to a writer, a stream that the rule refuses is still taken if some order of the streams that came with those
tables would have admitted them all (`logs/arrivals.rs`). The best order is the largest service first, so that is one pass over the sizes. Such a stream stays
while it is active, and takes no room from others.

| Also weighed | Why not |
| --- | --- |
| Use only the rule without order | A runaway beside many small services would leave them almost no room |
| Learn established streams from the newest files | A new epoch has none |

**Second fix.** A runaway that sent first on the new owner took half of the limit, and established services were refused for it. A service that brings more
than half of the limit cannot have been admitted whole by any owner, so it is now left out of that pass.

**Third fix.** A runaway that has not reached half of the limit when the others return looks like an established service. So each service is now weighed without the largest other one.
With one runaway, every established stream then fits, whatever the order.

**Tests.** In `crates/logs/tests/limits.rs`: both orders, streams that replace others, and runaways that come last, first and many at once.

**Cost.** After a takeover or cutover a tenant can hold up to twice its limit on a writer.

**Still open** for two such runaways in one tenant: `known_issue_two_runaways_that_have_not_shown_themselves_displace_no_established_stream` is expected to fail.
Only handing the set of streams to the next owner, as is done for series, would end that.
