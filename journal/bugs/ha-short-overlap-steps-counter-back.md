# An HA pair invented a reset when its target answered for less than the skew

**Found by.** The outside test of metrics.

**How it showed.** A target answered for one minute between two outages, with 90 s between the replicas' clocks. `rate` added the whole counter.

**Cause.** A lower filler was hidden only if the two replicas' values were seen to meet within five minutes. Otherwise they were taken for
unrelated. Within one minute, one replica's first and last readings were both just below the other's.

**Fix.** The burden is turned round. Replicas are unrelated only on proof: one stays above the other although each has a reading over 200 s
before one of the other's. [The other HA bug](ha-restart-after-switch-steps-counter-back.md) has the rest of the rule, and its cost.

**Test.** `pairs::a_target_that_answers_for_less_than_the_skew_does_not_fall`, which failed before the fix, and
`replicas_that_cannot_be_reading_one_counter_fill_each_others_gaps`.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
