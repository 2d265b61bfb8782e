# An HA pair hid an idle gauge's backlog while its first replica restarted

**Found by** an outside test of clients. 0.3.0 passes its case, and fails others like it.

**How it showed.** `queue_length` was 0, but for a burst of 10 s that one replica saw, and a backlog of 40 while the first replica was down. `max_over_time` was 0.
Of 600 generated idle gauges with right clocks, 19 had holes, of up to 330 s.

**Cause.** A lag fits only if both replicas saw each fall, or one had a gap. A spike that is shorter than a scrape fits no true lag, so the gauge was guarded like a counter that was reset.

**Fix.** A float with no counter's name is left alone if one reading stands above two equal neighbours. None of the 600 has a hole now.

| Attempt | What failed |
| --- | --- |
| Ask only once no lag fits | A lag of minutes fitted, by moving the spike into the other replica's gap, and hid six samples |
| Any equal neighbours | Across a gap, a sawtooth came back to the same value: 5 of 3,000 lagging histories fell once too often |

**Test.** `lone::a_spike_that_one_replica_missed_leaves_an_idle_gauges_gap_filled`, which failed before.

**Still open** for a dip that only one replica saw, as [a gauge that moves like a counter](ha-gauge-named-like-a-counter-vanishes.md): 7 of 600 random such gauges had holes, and 9 in 0.3.0.

**Cost.** A counter with a gauge's name, which is reset right after its only rise, has no guard against a lag for ten minutes. A gauge with a counter's name
[still has the holes](ha-gauge-named-like-a-counter-vanishes.md).

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
