# A restart while both replicas were away lost growth

**Found by** the outside test of samples.

**How it showed.** `increase` gave 575 for 880.

**Cause.** A fall at a switch was a reset only if the new replica had seen it. A rise was dropped if the old replica's next sample followed a reset, however much later.

**Fix.** Readings are never moved. Those in order are read as they are, so with right clocks the window is one Prometheus's.

**Test.** `with_right_clocks_a_restart_anywhere_in_a_handover_reads_as_in_one_prometheus`, which failed before.

The test of steady rates then found that a hole of under a minute at a window's edge lowered a rate by up to 17%. A counter's edges are now filled.

**Cost, and what did not work.** See [the order of readings](../ha-order.md).
