# A scan had both replicas of a pair that is scraped seldom

**Found by** an outside test of exports.

**How it showed.** Two replicas scraped every 6 hours, 3 hours apart. A query showed 12 samples, and an export had 23.

**Cause.** A scan merges each two hours by themselves, so a window between two scrapes of the first replica looked like a scrape that it had missed.

**Fix.** A pair that has no step of 15 minutes or less in a window is read again with a day on each side, and merged as a remote read of those days would be. Other series are read as before.

**Rejected.** Merging a whole scan at once has no bound on memory, and an export asks for each window apart. Reading only the first replica would lose the scrapes that it missed.

**Test.** `scans::a_pair_that_is_scraped_seldom_is_one_series_whose_missed_scrape_is_filled` failed before.

**Cost.** Each such pair is read 25 times in a scan of many days, in selections of 64 series. A pair that is scraped less than daily still shows both replicas.
