# A late sample makes its series count before it began (open)

**Found by.** The test of the fixes to the engines of samples and spans. d01889f refuses the same writes, for the cause in
`bug-backfill-counts-ended-series.md`.

**How it shows.** Under a limit of 1,000, 900 series get a sample now and then one of five hours ago. Of 900 others with a sample of eight hours
ago, 800 are refused for good, though never more than 900 are active. With the first two samples in order, none is. Backfills that went backwards
in steps of 15 minutes or 6 hours were refused nothing.

**Cause.** `note_late` moves a series' start back twice as far as it must, and at least an hour, so that few marks are written. The limit counts the
series from that start.

**Not fixed.** The true start would take another field for each series, and a place in the marks to outlive a takeover. A smaller step costs marks in
every backfill that runs backwards, and there was no time to measure that. Sending each series' history oldest first avoids it.

**Test.** `limits::known_issue_a_late_sample_makes_its_series_count_before_it_began` is expected to fail.
