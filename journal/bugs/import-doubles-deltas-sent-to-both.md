# An import from another Treering doubled deltas that were sent to both

**Found by** the outside test of the operator's tools.

**How it showed.** Pairs of deltas shared a millisecond, and reached two clusters in different orders. After an import the target's sum was too high, and other samples were reported as conflicts.

**Cause.** Each cluster moves the delta that comes second. Remote read gives only the stored time, so the source's moved delta looked new.

**Fix.** From a Treering, the import also reads the target's samples of each metric whose metadata has no type, as that of deltas has none. It leaves out those that both have, and then those for which the target has another equal value within the second that a delta can move.
Copying the claims too would not do, since the target's own already give those milliseconds to other deltas.

**Test.** `deltas_that_two_clusters_gave_other_milliseconds_count_once` failed before.

**Cost.** One more read for each such metric and window, which was not measured. A delta that reaches the target only after the import has copied it can still count twice, if it has to move.
