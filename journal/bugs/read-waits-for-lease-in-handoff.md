# A read waited for its owner's lease during a planned handoff

**Found by.** The simulation, once other fixes had shifted its random stream.

**How it showed.** `reads_do_not_wait_for_a_planned_handoff` gave 100 ms in its worst seed, which is its limit.

**Cause.** An owner waited for a read lease, or else for a GET of the map. Leases lapse for a moment when the member that grants them changes.

**Fix.** A querier now [has the bucket confirm its map](two-frozen-nodes-answer-stale.md), which makes that check needless. Its reads say so,
and the owner skips it. Reads from the release before still get it.

**Test.** The same, unchanged: a median of 4 ms, and 8 ms at worst. The model of frozen clocks, in which owners' maps never age, shows that the
querier's check is enough.

**Cost.** None.
