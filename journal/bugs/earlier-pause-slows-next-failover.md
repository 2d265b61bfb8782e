# One node's pause slowed the next failover

**Found by** the outside test of the core, on three real nodes.

**How it showed.** A node was paused for 2 s. When another was paused 25 s later, its standby did not take over, and writes waited 1.9 to 2.2 s for the lease to run out. The promise is 1.5 s, and without the first pause they waited 0.6 s.

**Cause.** A node excuses a silence of three times the longest delay that it has seen in the last minute, so that a busy cluster promotes nobody. Its own pause counted as such a delay.
It was then unsure as a witness, and wanted a second witness as a standby. Three nodes have none to spare.

**Fix.** One delay can at most double what a node takes for usual, starting from 50 ms. Load brings many delays, and reaches any level within a few. A pause brings one.

**Test.** `promotion::nor_when_each_other_node_has_lately_been_paused` in the simulation, which pauses both other nodes first. It failed before the fix.

**Cost.** When long delays begin all at once, the first three or four are not excused, so a false alarm is likelier then. That was not measured on real processes.
A node that is paused several times, each within a minute of the last, still comes to excuse long silences.

**Rejected.** Leaving out a node's own stalls would blind it on a machine that is short of cores, where they are the evidence. Letting one sure voter of two decide fails as soon as both have been paused.

**Not shown.** This may be why a query [took 4 s](../warm-standbys.md) when the coordinator was paused after earlier faults. That run was not repeated.
