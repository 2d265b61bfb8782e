# A pair's missed scrape was filled twice

**Found by.** An outside test of [the new reading of pairs](../ha-right-clocks.md), before its release. 0.6.0 was right.

**How it showed.** An hour of 120 scrapes had 123 samples if each replica had missed three, and 156 if the target dated its samples unevenly.

**Cause.** A hole took every sample that was not near its ends, and two are if the replicas are half an interval apart.

**Fix.** A hole takes no more samples than the scrapes that it lacks, unless over a minute of it would stay. The counts are now 120 and 125, so **uneven dates still add a few.**

**Test.** `pairs::exact::a_missed_scrape_is_filled_once_at_any_phase`, which failed before. `uneven_dates_add_to_a_pair.py` is expected to fail.

**Cost.** Not timed.
