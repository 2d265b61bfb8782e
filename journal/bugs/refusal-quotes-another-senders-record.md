# A reply quoted another sender's log line

**Found by** an outside test of 0.6.0.

**How it showed.** Two teams pushed through one node at once, each with a repeat. One's reply had the other's line.

**Cause.** A gateway joins a tenant's requests. The owner keeps one example for each reason, and gave it to every request with such a row.

**Fix.** Only the request that has the example's row gets it. The others get the reason's general cause, before which their gateway names their own first row. An example for every row would have kept the exact cause, but formats each row of a resent request.

**Test.** `teams::a_refusal_quotes_only_its_own_request` on a real node, and `a_request_is_told_only_of_its_own_rows`.

**Cost.** The general cause of a limit names its settings, but not their values.
