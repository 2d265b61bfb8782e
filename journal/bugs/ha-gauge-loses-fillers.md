# A gauge of an HA pair lost the samples that fill a short gap

**Found by** the outside check's `failover` probe. [The fix that keeps counters from stepping back](ha-restart-after-switch-steps-counter-back.md) had caused it, so no release has it.

**How it showed.** One replica had some of the values 1 to 8, and the other 101 to 108. The second's samples before a sample of the first were left out.

**Cause.** Two replicas were taken for unrelated only if one stayed above the other for over 200 s. A shorter series was always guarded as a counter.

**Fix.** Replicas that lie far apart, by four times what either moved, are unrelated however short their time. That is unless the series is a histogram, is named like a counter, or rose eight times.

**First attempt.** It asked only for one of those three signs. In 68 of 60,000 generated histories a counter without a suffix then stepped back, where outages left few samples in sight. With the
distance as well, 100,000 passed once.

**Test.** `pairs::replicas_with_a_few_unlike_values_fill_each_others_gaps` and `a_gauge_that_falls_only_at_a_switch_has_its_gap_filled`, which failed before the fix.

**Cost.** None that a test shows.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
