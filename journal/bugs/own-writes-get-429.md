# Racing seals and hedged slots got 429, and took it for throttling

**Found by** a reading of R2's and GCS's limits, and shown on real nodes behind a relay with their rule: one write of an object a second. Neither says whether it tests a write's condition first. The simulation assumed that it does, which hid both faults.

**Failovers took seconds.** Several takers write the same seal and the same mark. The losers got 429, and sent their PUTs again until the second was over. On real nodes, 5 of 15 kills made a write wait over 1.5 s, and up to 5.3 s.

**A slow slot slowed its writer for seconds more.** Its hedge got 429, which was counted as throttling and retried at once. Each refusal shrank the slots' window, which multiplies the tick. One PUT of 2.5 s made writes late for 7.5 s.

**Fix.**

- After a 429, the client reads the object, as it does after a failed condition. If a rival's write is there, the race is decided. A creation no longer waits out the second after the node's own write of that object, since it can only lose.
- A 429 that comes while another attempt at the same object is running is not counted, and the next copy waits a second. It is still sent, in case the first attempt has vanished.

**Tests.** The simulation's store now has both orders, and can stall a slot and refuse its hedges.

| Simulation | Before | After |
| --- | --- | --- |
| Longest write after a kill, with 429 first, in 20 seeds | 2.44 s | 0.71 s |
| Longest write of the incident, with 429 first | Not run | 0.67 s |
| The same, with the condition first | 1.64 s | 0.50 s |
| Longest write in the 5 s that begin a second after a stalled slot has landed | 1.05 s | Under 0.5 s |

The 1.64 s came with [the mark that a sealer overwrites](lost-seal-loses-acknowledged-lines.md#a-mark-that-is-lost-too): an overwrite has no condition to fail, so its losers get 429 in either order.

**Cost.** One GET for each 429. No hedge can win at such a store, so a slow PUT still delays its own writes.

On real nodes behind the relay, both scripts that showed the faults now pass, in one run each.

## A lost swap was paced like a write

The simulated incident later made a write wait 1.70 s, though no manifest got 429 during the wait. The owner had died just after writing a manifest's backup, so its standby's first swap of that backup lost. The client noted the lost swap as its own write, and slept a second before the next one. It now notes no swap that has lost. The run's log is the same up to that swap, and the write waits 1.06 s.

The first guess was the issue below, with quicker retries as the cure. The test then passed, but only because the run took another course before the kill. With kills timed to a commit, the first wait over 1.5 s in eight series of seeds was 1.59 to 2.01 s with or without them, so they were dropped.

## What is left

A claim that comes within a second of the dead owner's last commit waits out that second. With five nodes and a kill timed to a commit, the longest write took 1.6 s at the median of 20 seeds, and 1.93 s at worst. `sim::rate_limits::known_issue_no_write_waits_over_1_5_s_when_an_owner_dies_as_it_commits` is expected to fail. Its first wait over the limit went from 1.92 s to 2.27 s once lost swaps were no longer paced; the other seeds were not measured again.
Quicker retries cannot close it: the commit's landing, the store's second and the takeover's two round trips come to 1.6 s when each takes 200 ms. A cure needs a claim that is not a write of the manifest.
