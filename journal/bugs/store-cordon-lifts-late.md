# A cordon for the store took 29 s to lift, where 24 were meant

**Found by** the simulation, at seed 166: a node was not ready 30 s after the last fault.

**Cause.** The twelve good probes had a pause of 2 s between them, so each also added its own time and a look at the roster.

**Fix.** They start 2 s apart, as the pings do.

**Test.** `a_cordon_for_the_store_is_lifted_within_26_s_however_long_each_good_probe_takes`. With PUTs that take 300 to 400 ms longer, the worst of 20 seeds went from 33.6 s to 24.6 s.
