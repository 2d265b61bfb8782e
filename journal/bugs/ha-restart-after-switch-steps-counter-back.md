# An HA pair invented a reset when its target restarted soon after a switch

**Found by.** The outside test of metrics.

**How it showed.** With 90 s of skew, the merged counter fell twice for one restart, and `increase` was 1,010,284 instead of about 2,200.

**Cause.** Each filling sample was judged by a table of cases on how many resets each replica had seen within five minutes. The lagging replica's
reset lay inside that window and the other's outside, which the table took for a reset in the gap.

**Fix.** The table is gone. A generated test showed that it was wrong in 515 of 6,000 histories, so one more case would not have done.

`read/lag.rs` starts from what is certain: two readings are in order if one replica made both, or if they are dated over 200 s apart.
The fillers nearer than that to a switch are shown only if they lie in order between the certain readings on either side, so they cannot
add a fall. A fall among them is shown only if the better replica rose for 200 s beside both switches, and so cannot have seen it. That
keeps a short dip of `up` which only the second replica saw. At the live edge there is no reading on the far side yet, and a filler is
then held back if the better replica has just seen a reset that it has not.

A native histogram's reset hint speaks of the sample before it in its own replica. After a switch it could claim a reset that had been
shown already, or deny one. It is now dropped there, as Prometheus does when it merges.

**Rejected.** Hiding every filler within 200 s of a switch is safe, but leaves each failover with a hole. Estimating the lag needs it to be constant,
and costs the square of the window for each gap.

**Test.** `pairs::no_skew_outage_or_restart_shows_a_reading_after_a_newer_one` generates skews of up to 200 s, four intervals, outages of either
replica and of the target, and restarts, as floats and histograms. Each value tells when it was read, and the merged series must be in
that order. It runs 6,000 seeds, and passed 300,000 once. `a_restart_soon_after_a_switch_is_one_fall` is the case that was found, and
`a_histograms_hint_does_not_speak_of_a_sample_of_the_other_replica` the hint. These three failed before the fix. Others check that gaps
are still filled, and that every range shows the same samples.

**Cost.** A query that meets a replica label reads ten minutes beyond each end of its range, not five. Around a restart within 200 s of a switch,
up to 400 s may stay unfilled. A gauge that seldom falls looks like a counter, and can lose as much.

**Second fix.** A target that restarted twice in five minutes was taken for a gauge, and had no protection. A histogram, or a series named like a counter, now
stays a counter, and so does another that falls only twice and mostly rises. Beside two close resets no filler within 200 s of a switch is shown.

`no_crash_loop_shows_a_reading_after_a_newer_one` generates up to eight restarts, from 20 s apart. The first attempt failed in 21 of 150,000 seeds, where the better
replica had missed a whole run. So a known counter's fillers are also hidden beside any reset, unless the better replica rose for 200 s at the switch. All 150,000 then passed once.

**Its cost.** Those fillers. Gauges lost them too, until [the next fix](ha-gauge-named-like-a-counter-vanishes.md).

**Third fix.** [The lag is now measured](ha-gauge-named-like-a-counter-vanishes.md) where the replicas overlap, which needs no name and no shape. It cured the 2 of 18 outages of a CPU
counter, and two cases that had been thought beyond telling: `a_counter_with_a_gauges_name_that_restarts_thrice_falls_only_thrice` and
`a_counter_that_seldom_rises_and_restarts_twice_falls_only_twice`.

**What remains.** Where no one lag fits, those counters are still taken for gauges. Seed 71,774 of the generated crash loops, the only one of 80,000, also steps back there: each replica has one reading of a run.
And a target that restarts like clockwork, as often as the replica lags, has no fix:

| | One history | Another |
| --- | --- | --- |
| The target restarts every 120 s until | 720 s | 840 s |
| The second replica dates its readings | 120 s late | Rightly |
| Resets, if the first replica stops at 600 s | 6 | 7 |

Both replicas send the same samples in both, and clocks are taken to be right. `pairs::known_issue_a_lag_of_one_whole_run_adds_no_fall` is expected to fail.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
