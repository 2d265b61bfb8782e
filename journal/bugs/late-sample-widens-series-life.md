# A late sample makes its series count before it began

**Found by.** The test of the fixes to the engines of samples and spans. d01889f refuses the same writes, for the cause in
`bug-backfill-counts-ended-series.md`.

**How it shows.** Under a limit of 1,000, 900 series get a sample now and then one of five hours ago. Of 900 others with a sample of eight hours
ago, 800 are refused for good, though never more than 900 are active. With the first two samples in order, none is. Backfills that went backwards
in steps of 15 minutes or 6 hours were refused nothing.

**Cause.** `note_late` moves a series' start back twice as far as it must, and at least an hour, so that few marks are written. The limit counts the
series from that start.

It also counted it through every pause, however long.

**Fix.** The limit has a start of its own for each series: that of its latest unbroken spell. The files do not have it, so after a takeover a
series counts from its newest sample. Either way it counts at no time when it was not active, and a tenant within its limit cannot be refused.

**Test.** `limits::a_late_sample_makes_its_series_count_no_earlier`, and `groups_that_take_turns_within_the_limit_are_refused_nothing_in_any_order`,
which shuffles hours of history among flushes and takeovers. Both failed before the fix.

**Cost.** Four bytes for each series. An earlier spell is forgotten, as a series that ended always was, so history can pass the limit at such a time.
