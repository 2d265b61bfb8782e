# Delays that all nodes shared cost one of them its databases

**Found by** the simulation, with the product's tick and other seeds.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A coordinator that was elected while the store was slow for all cordoned the last owner to recover | An owner that waits for the store uses little CPU. That counted as being starved, which needs no probe. The new coordinator knew nothing of the others' delays | For 2 s after a long wait for the store, a member is not taken to be starved, so a probe decides |
| All nodes kept pausing, and a standby took over in the first pause of 250 ms | Signs of life are held for 100 ms, so earlier pauses had shown only in part | A standby waits longer by twice the worst delay that it has lately seen, up to 200 ms |
| They kept pausing, and an owner was cordoned for late writes | A write can meet the pauses of its gateway and of its writer, but was compared with one | The limit allows for the median member's pause too |
| They kept pausing, and a new coordinator dropped two members | It had seen none of their silences, so it gave them the shortest lease | For 10 s, members get the lease that it gave its predecessor |

**Tests.** With `TREERING_SHIFT` from 1 to 6, `a_store_that_fails_or_is_slow_for_all_moves_no_lease` failed once, and `nodes_that_are_starved_more_and_more_keep_their_leases` four times. They keep those seeds, of which one later showed the last row.
With the first three fixes and 0 to 11, the first always passed, and the second failed once. In that seed most nodes have ended their pauses, and one that still stops for 1.6 s is cordoned, as a lone one should be.

**Cost.** For a minute after a standby has seen a delay, its failover from a paused owner takes up to 200 ms longer. A killed owner is replaced as soon as before. After such an election, a lost member keeps its lease for up to 5 s.
