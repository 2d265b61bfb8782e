# A pair's missed scrape was filled twice

**Found by.** An outside test of [the new reading of pairs](../ha-right-clocks.md), before its release. 0.6.0 was right.

**How it showed.** An hour of 120 scrapes had 123 samples if each replica had missed three, and 156 if the target dated its samples unevenly.

**Cause.** A hole took every sample that was not near its ends, and two are if the replicas are half an interval apart.

**Fix.** A hole takes no more samples than the scrapes that it lacks, unless over a minute of it would stay. That gave 120 and 125.
The other 5 came from the interval, which was the median of nine steps and so up to a few seconds too short. Missed scrapes are now counted by the mean step, in which uneven dates cancel out. The fixed series had the same mistake, with 128 samples.

**What stays.** The fixed series still takes both samples in a missed scrape's hole if the replicas are half an interval apart. Capping that too left steps of one and a half intervals, and `the_copy_has_no_hole_that_one_replica_covered` failed.

**Test.** `pairs::exact::a_missed_scrape_is_filled_once_at_any_phase` and `uneven_dates_pass_for_no_missed_scrape_and_hide_none`, which both failed before.

**Cost.** A graph of `rate(x[1h])` over pairs that each restarted once takes 192 ms of CPU for 176.
