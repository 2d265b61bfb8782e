# A healthy HA pair that scrapes seldom was interleaved

**Found by.** The outside test of clients, in its second turn.

**How it showed.** Both replicas read a gauge of 1 every ten minutes. `sum_over_time` was 72 for the pair, and 36 for its first replica.

**Cause.** A query reads only a margin beyond its range, so the measured interval was capped at 200 s. An ordinary step of the first replica
was then taken for a gap.

**Fix.** A sample with no neighbour within five minutes has its interval measured over 65. Only a series in which such a sample would fill
a gap pays for that: it is set aside, and read again by its key with a margin of 130 minutes.

**Rejected.** The wide margin for every query of replicas: each alert rule would open two hours of files, and fail if one were lost.
Reading again for a lone sample of a lone replica: a new series is one until its other replica arrives, so most large queries would.

**Test.** `pairs::a_pair_that_scrapes_seldom_reads_as_its_first_replica_in_every_range`, with five intervals and four phases. It failed before
the fix.

**Cost.** A second selection for each part that has such a series. Its kept results are void after any write within 130 minutes.

**What remains.** Replicas that scrape less often than every 65 minutes are still interleaved. And just after a cutover, a range that
lies wholly in the new epoch shows a slow second replica's sample until the first replica has been written there.

Both are open. Two `known_issue_` tests in `pairs` show them, and are expected to fail.
