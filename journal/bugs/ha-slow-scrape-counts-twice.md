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

**Second fix.** Replicas that scraped less often than every 65 minutes were still interleaved. And a short range showed the second replica's sample if the
first was out of sight, as it is just after a cutover. Now a sample that is still lone is read a third time, with a margin of 50 hours. And any
lone sample is in doubt, even that of the only replica in sight. The exception is one dated within the last five minutes, unless an epoch has just begun:
that is nearly always a new series. Prometheus ends each series with a stale marker, so few others are lone.

The test above now goes up to an interval of a day. `a_pair_that_scrapes_every_three_hours_reads_as_one_replica` and two tests of cutovers failed before the fix.

**Its cost.** For 70 minutes after a cutover, a query that meets a new pair's first sample makes a second selection. An older lone sample takes a third, whose
kept results are void after any write within 50 hours.

**The limit.** Replicas must scrape at least once a day. With over an hour between scrapes, the second's sample can show for five minutes if the first is in another epoch or has ended.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
