# An HA pair hid a target's outage that only the second replica saw

**Found by** the outside test of clients. [The guard for counters](ha-restart-after-switch-steps-counter-back.md) had caused it, so no release has it.

**How it showed.** With scrapes each minute, the first replica missed five while the target was down. `min_over_time(up[40m])` was 1 in 14 of 14 cases.

**Cause.** A fall among the fillers was shown only if the better replica was seen not to fall for 200 s beside the gap. Beside a gap of 360 s, only 180 s of its samples were in sight.

**Fix.** `read/align.rs`: if the replicas overlap, and interleaving them has no fall but those that the second saw itself, then no fall can be shown twice, and the whole gap is filled.

A target that flaps between scrapes fits no lag, since the replicas see different dips. So a float that is always 0 or 1, and has no counter's name, is not guarded at all.

**Tests.** `pairs::a_targets_outage_in_a_gap_is_shown_at_any_interval` and `a_target_that_flaps_between_scrapes_has_its_gap_filled`, which failed before the fix.

**Cost.** One more pass over the samples around each gap. With a lag, a dip of such a series can show twice.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
