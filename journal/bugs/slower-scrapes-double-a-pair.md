# After its scrapes had slowed, a pair counted both replicas

**Found by.** An outside test of [the new reading of pairs](../ha-right-clocks.md), before its release. 0.6.0 was right.

**How it showed.** After a change from 15 s to 60 s, `sum_over_time(up[1d])` was 3,600 where each replica had 2,520.

**Cause.** A window has one interval, so each slower step was a hole. That did no harm while only holes of over a minute were filled. Every world of the guard has one interval.

**Fix.** A replica fills a hole only if that is long at the pace that it keeps there, for five steps in a row. A first form looked only at the five before or after the filler, and missed a window that had seven slow steps.

**Test.** `pairs::exact::a_window_over_a_change_of_the_interval_has_each_scrape_once`, which failed before.

**Cost.** A window with under five steps at the slower pace still takes them for holes, as it would failed scrapes. Not timed.
