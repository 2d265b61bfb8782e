# A subquery went back to the count from before a restart

**Found by** the outside test of samples.

**How it showed.** `increase(sum(x)[10m:1m])` gave 1,113,061 for 578, with right clocks, when the target restarted just before the first replica came back.

**Cause.** `Hold` looked for the chosen replica's own reset in the last 11 minutes. Once its sample from before the outage had left them, the other's old reading seemed the newer.

**Fix.** The order of two readings comes from both replicas' samples, and no longer from what earlier steps chose.

**Test.** `with_right_clocks_a_restart_anywhere_in_a_handover_reads_as_in_one_prometheus`, which failed before.

**Cost, and what did not work.** See [the order of readings](../ha-order.md).
