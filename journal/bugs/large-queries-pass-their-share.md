# Large queries could pass the memory for queries by an eighth

**Found by** a second reading of [the tests that were put back](../weakened-tests.md).

**How it showed.** With a share of 320 MiB, and 300 held by an unsent reply, a query was granted 30 more. The manual promises a 503, and 0.2.1 gave one.
The test had been put back with a reply of 340 MiB, and so passed.

**Cause.** The budget of 0.3.0 let large queries go an eighth over the share, which no document said.

**Fix.** They stop at the share. Small queries keep their reserve, as in 0.2.1, and the manual now states it.

**Test.** `a_refused_charge_crowds_out_nobody_and_an_unsent_reply_does`, with its old proportions, fails without the fix.

**A regression.** The attack on the fix showed that a query too large for `--query-memory` then got 503 beside any small one, where it was owed 422, and was retried
without end: its own limit is the share. So a query that alone holds seven eighths of the share keeps the extra eighth.
`beside_a_small_query_one_that_fits_runs_and_one_that_never_will_is_told_so` failed without that.

**Cost.** A large query gets 503 sooner while other queries or unsent replies hold over an eighth of the share.
