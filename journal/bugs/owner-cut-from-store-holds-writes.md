# A writer that lost only the store held writes for 4 to 5 s

**Found by** `scripts/failover`, in [the runs of warm standbys](../warm-standbys.md). Writes waited 4.05 and 4.86 s, and queries 5.16 and 9.14 s.

**Cause.** Such a node still gives signs of life and answers pings. Only the coordinator's probes found it, after 3.3 s, and later if it was the coordinator. Its queries' tasks waited until it was cordoned.

**Fix.** The store's client keeps for how long requests have been under way with no success. After about 200 ms of that, the node reads an object, and asks its standby to do the same.
If only the standby is answered in 260 ms, and has loaded the databases, the owner tells it to take over. A querier that waits for a task asks its node for that silence in place of a ping,
and runs the task elsewhere too if the store is not as silent for itself.

**Tests,** in the simulation's `promotion`. `no_write_waits_over_1_5_s_when_an_owner_is_cut_off_from_the_bucket_alone` was expected to fail. The next test has 20 seeds, in half of which the owner coordinates.
`a_task_is_run_elsewhere_if_its_node_alone_has_lost_the_bucket` covers queries, and `a_store_that_falls_silent_for_all_promotes_nobody` is the control.

**At first** the coordinator gave a database straight back to a node whose store was only 600 ms slower, since that had made way before it could be cordoned. `a_writer_whose_store_is_600_ms_slower_is_relieved` caught it.
Reporting the silence as a pause was not enough either: a node that was 300 ms slower was then never cordoned. Making way now accuses a node, as late writes do, and the next probe decides.

**Cost.** Two GETs for each such silence. A node that the store ignores for half a second costs a failover. Heartbeats have one more field, and there are two new requests between nodes. A node of 0.5.0 refuses them, which leaves the case to the coordinator.

| Also weighed | Why not |
| --- | --- |
| Withhold signs of life | Every standby would take over when the whole store stalls |
| Probe from the standby alone | When an outage ends, its new request succeeds while the owner's old ones still hang |
| Go by the age of the oldest slot | A full link makes slots late, and that would move with the databases |
| Quicker probes by the coordinator | A heartbeat and two probes already take over 1.5 s, and the coordinator may be the one that is cut off |

A node whose reads work and whose PUTs fail is still found by the coordinator's probes.
