# Large queries could pass the memory for queries by an eighth

**Found by** a second reading of [the tests that were put back](weakened-tests.md).

**How it showed.** With a share of 320 MiB, and 300 held by an unsent reply, a query was granted 30 more. The manual promises a 503, and 0.2.1 gave one.
The test had been put back with a reply of 340 MiB, and so passed.

**Cause.** The budget of 0.3.0 let large queries go an eighth over the share, which no document said.

**Fix.** They stop at the share. Small queries keep their reserve, as in 0.2.1, and the manual now states it.

**Test.** `a_refused_charge_crowds_out_nobody_and_an_unsent_reply_does`, with its old proportions, fails without the fix.

**Cost.** A query that needs nearly the whole share now gets 503 while small queries or unsent replies hold the rest. Alone it still runs.
