# A flood of series, and then one lost node, stopped all writes

**Found by** an outside stress test of `a3b33d0d`.

**How it showed.** Two tenants sent new series to three nodes of 1 GiB until the default limits refused them. A quiet tenant noticed nothing. Then one node was killed, and none of that tenant's writes was stored until a node was added.
Nothing had warned: the status listed every standby, and `treering_wanted_writers` fell from 4 to 2 during the outage.

**Cause.** The default limit let a writer fill its memory with its own series, and it shed its standbys to make room. No survivor could then open the lost databases, and nearly every write needs them all.
The status showed the map's standbys, whether or not they had loaded anything. The demand for writers counted only unflushed records.

**Fix.** Owners [leave room for a standby's copy](../room-for-standbys.md), and flush early rather than shed one. The quiet tenant's longest write is now 0.6 s.
A cold standby shows in the status, on the page, in `treering_cold_standbys` and in `TreeringStandbysCold`. The demand counts series, resident memory and databases that nobody can open.

**Tests.** These failed with the old limit, budget and demand switched back on:

| Test | Failure |
| --- | --- |
| `writers_at_the_series_limit_flush_to_keep_their_standbys` (simulation) | Two standbys were cold |
| `standbys_that_lack_resident_memory_show_as_cold_and_call_for_writers` | One writer was wanted, of three that were full |
| `databases_that_no_writer_can_open_call_for_writers` | One was wanted, in place of six |
| `writers_that_are_full_of_series_keep_their_standbys_and_survive_a_loss` (real nodes) | One tenant got 786,932 series on a writer, in place of 393,216 |

The simulation's tables have no limit on series, so only the last test covers that. The simulated tables now report their series' memory apart, as real ones do.

**Cost.** A writer with peers takes half as many series by default.
