# An HA gauge that is named like a counter vanished while one replica was down

**Found by** the outside test of [the fix for crash loops](ha-restart-after-switch-steps-counter-back.md), which had caused it. No release has it.

**How it showed.** With the first replica down for six minutes, `worker_thread_count` had a hole of 375 s, and an instant query was empty. `worker_threads` was whole.

**Cause.** The name overruled any number of falls, so the gauge was taken for a crash loop, whose fillers are hidden. So was a sawtooth of any name with a period near five minutes.

**Fix.** The samples must look like restarts too: they rise more often than they stand still, and each fall halves the value or is over four times all the rises in sight.
Two falls in sight that are unlike that make a gauge, however far apart. Without that, a heap that is collected every six minutes could lose a whole gap, which 0.3.0 filled.

That last rule first held for any name, and the next outside test showed an invented reset in 16 of 18 outages: a CPU counter whose program costs 20 s to start is not halved
by a restart. So it now spares a counter's name (`a_counter_that_two_restarts_do_not_halve_falls_only_then`). Two of the 18, whose outage spans a restart, had shown before that rule too.

**Test.** `pairs::a_gauge_has_its_gaps_filled_whatever_its_name` tries eight shapes under three names. It failed before the fix, as did `a_heap_that_is_collected_every_six_minutes_has_its_gap_filled`.
The generated crash loops pass unchanged, and
`a_counter_that_restarts_from_zero_again_and_again_falls_only_then` adds one with real values.

**Second fix.** Each of those rules traded a hole for an invented reset, since each guessed from a name or a shape. With right clocks, 30 of 200 counters that restart
still had holes of up to 400 s, and so had a `_count` gauge that falls every six minutes, in 34 of 36 phases. But the lag need not be guessed where both replicas have samples.
`read/align.rs` seeks a lag under which the interleaved readings fall only where a replica saw a fall itself. Leaving readings out adds no fall, so showing them in that
order invents none. Only what the lag puts outside the gap is hidden, which with right clocks is nothing. The older rules remain for when no one lag fits.

| Attempt | What failed |
| --- | --- |
| One witness for each fall, and no word from the other replica | Random zeros and ones fitted a lag by chance, and one reset was counted once for each replica |
| The least lag that fits | Runs of about one length fit two lags: 7 of 3,000 histories fell once too often |
| No overlap asked for, or steps with a fall counted as overlap | 3 of 6,000 and 1 of 60,000 crash loops came out of order |

**Test.** `a_steady_lag_neither_adds_a_fall_nor_leaves_a_longer_hole_than_itself` generates 3,000 histories, and failed before the fix.

**Measured** on one node, with 300 generated pairs in each row, scrapes of 15 to 60 s with jitter, and one outage. Each cell is the pairs with an invented reset, and then those
with a hole of over three intervals beyond the lag. Lags are up to 180 s.

| Series | Lag | 0.3.0 | Before | After |
| --- | --- | --- | --- | --- |
| A counter that seldom restarts | None | 0, 0 | 0, 69 | 0, 0 |
| | Some | 1, 0 | 0, 52 | 0, 0 |
| A crash loop named `_total` | None | 0, 0 | 0, 226 | 0, 1 |
| | Some | 66, 10 | 24, 157 | 1, 7 |
| The same with no suffix | Some | 89, 9 | 163, 18 | 4, 0 |
| A CPU counter that restarts do not halve | Some | 30, 10 | 85, 15 | 7, 0 |

**Cost.** A gauge that climbs and falls back loses as many fillers as its replica lags, whatever its name. With a lag, each edge of a gap takes up to 80 passes over 20 minutes of samples, most of which end at once.

**Third fix.** Lags were tried at least 5 s apart, so for faster scrapes often none fitted. Of 150 generated pairs with a lag and scrapes of 1 s, 10 then had an invented reset and 11 a hole,
and at 4 s, 3 and 7. Lags are now tried down to 1 s apart, and none has either. `nor_does_it_if_the_pair_scrapes_every_few_seconds` failed before.
An edge of a gap in such a pair takes up to 400 passes. Writing and reading those 300 histories at 1 s took 2.6 s, where it had taken 1.9.
Quiet counters cost more, since their passes do not end early. An outside test read an hour of 20, with a lag of 3 s and 5% of scrapes missed, in 1.3 s of CPU, where it had taken 0.3.

**Fourth fix.** Where a fall is in sight, lags are tried down to 250 ms apart. Of 60 generated pairs with a lag and scrapes of 500 ms, 29 had an invented reset or a hole, and now none has, nor at 250 ms:
`a_lag_is_measured_if_the_pair_scrapes_up_to_four_times_a_second`. An edge of a gap near a fall takes up to 1,600 passes, four times as many.
Tried without a fall in sight too, it made an hour of four quiet counters at 250 ms, with a lag and 5% of scrapes missed, take over 60 s in a test build. That takes 16 s of CPU, as before this fix.

An outside test of the fourth fix found it a gain on the whole: among random pairs 15 holes went and 3 came. But with scrapes of 500 ms, a drift of 500 ppm and a restart nearby, an outage stays unfilled in 25 of 25 phases,
where it did in 3. And an hour of one quiet gauge at 250 ms, with a lag of 3 s and 5% missed, takes 23 to over 30 s of CPU, where it took 6 to 9 s and miscounted changes.

**Fifth fix.** A fit asked that the times give the order of every reading, which drift or jitter of half a step rules out. (The 3 of 25 were luck: that drift happened to suit lags a second apart.)
But the argument needs only some order that keeps each replica's own. So readings within a second of each other now go by their values, and what that order puts outside the gap is hidden.
Lags are a second apart again, which undoes the fourth fix's cost. Scrapes of over 6 s are judged as before.

| Wrong answers, on real nodes | Before | After |
| --- | --- | --- |
| The outside test's drifting pairs | 25 of 25 | 0 |
| 256 generated pairs: scrapes of 100 ms to 15 s, lags, drift, jitter, missed scrapes, outages, and up to four restarts | 11 invented resets, 12 holes | 1 hole, at 15 s, which both have |

The quiet gauge takes 4.7 s of CPU in a test build, where it took 23 s in a release build.
`drift::drift_neither_adds_a_fall_nor_leaves_a_longer_hole_than_the_lag` failed before in 25 of its 500 pairs. The tests of ten scrapes a second and of scrapes at nearly one instant were expected to fail, and now pass.

**Its cost.** A lag of a pair that scrapes every 750 ms or faster is measured only if 32 steps overlap, where 4 did. For scrapes of up to 6 s, a search that fails is made twice.

**What remains.** A lag cannot be measured if the replicas do not overlap, or if it jumps. Without overlap no rule is right. Let the first
replica see a reset at 550 s and stop at 600 s, and the second begin then and see one at 750 s. That is two resets with right clocks, or one with a lag of 200 s, and showing all would
then invent one. The fillers stay hidden: `known_issue_a_reset_has_its_gap_filled_though_the_replicas_never_overlap` is expected to fail.
Overlapping replicas with right clocks can meet it too, mostly if both are down in turn around a fall: 9 of 4,200 generated pairs had a hole, of up to 330 s.

No lag fits either if the replicas scrape less often than every 6 s and within their jitter of each other, so that their order keeps changing. With scrapes of 15 s, under 5 ms apart and with 10 ms of jitter,
27 of 60 lagging pairs are wrong: `known_issue_a_lag_is_measured_if_slow_scrapes_come_at_nearly_one_instant` is expected to fail.

| Attempt, undone | What it mended | What failed |
| --- | --- | --- |
| For replicas that are down in turn: take a lag of zero that four shared steps bear out, though others fit too | None of the 8 holes in 1,500 such pairs with right clocks | |
| Take a lag of zero whenever it fits | All 8, and the pair that never overlaps | 6 generated crash loops came out of order, which invents a reset |
| For scrapes at one instant: if no lag fits, try every second reading | 20 of the 31 | 61 generated histories came out of order, and a gauge had a hole |
| Order by values at any interval, if 12 steps overlap | All 27 | Fits by chance: 6 more of 80,000 crash loops came out of order, and 5 of 600 gauges of random zeros and ones had a hole |
| The same with 32 steps | 26 of the 27 | 1 more of 80,000, and 3 of 1,200 |

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
