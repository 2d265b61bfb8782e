# An HA gauge that is named like a counter vanished while one replica was down

**Found by** the outside test of [the fix for crash loops](bug-ha-restart-after-switch-steps-counter-back.md), which had caused it. No release has it.

**How it showed.** With the first replica down for six minutes, `worker_thread_count` had a hole of 375 s, and an instant query was empty. `worker_threads` was whole.

**Cause.** The name overruled any number of falls, so the gauge was taken for a crash loop, whose fillers are hidden. So was a sawtooth of any name with a period near five minutes.

**Fix.** The samples must look like restarts too: they rise more often than they stand still, and each fall halves the value or is over four times all the rises in sight.
Two falls in sight that are unlike that make a gauge, however far apart. Without that, a heap that is collected every six minutes could lose a whole gap, which 0.3.0 filled.

That last rule first held for any name, and the next outside test showed an invented reset in 16 of 18 outages: a CPU counter whose program costs 20 s to start is not halved
by a restart. So it now spares a counter's name (`a_counter_that_two_restarts_do_not_halve_falls_only_then`). Two of the 18, whose outage spans a restart, had shown before that rule too, and were not traced.

**Test.** `pairs::a_gauge_has_its_gaps_filled_whatever_its_name` tries eight shapes under three names. It failed before the fix, as did `a_heap_that_is_collected_every_six_minutes_has_its_gap_filled`.
The generated crash loops pass unchanged, and
`a_counter_that_restarts_from_zero_again_and_again_falls_only_then` adds one with real values.

**Cost.** A counter that restarts twice in five minutes is unprotected again if it mostly stands still, or if one restart does not halve it. A gauge with a counter's name that
climbs and is emptied again and again still loses its fillers, since a crash loop has the same samples.
