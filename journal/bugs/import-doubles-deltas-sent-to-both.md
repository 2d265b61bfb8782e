# An import from another Treering doubled deltas that were sent to both

**Found by** the outside test of the operator's tools.

**How it showed.** Pairs of deltas shared a millisecond, and reached two clusters in different orders. After an import the target's sum was too high, and other samples were reported as conflicts.

**Cause.** Each cluster moves the delta that comes second. Remote read gives only the stored time, so the source's moved delta looked new.

**Fix.** From a Treering, the import also reads the target's samples of each metric whose metadata has no type, as that of deltas has none. It leaves out those that both have, and then those for which the target has another equal value within the second that a delta can move.
Copying the claims too would not do, since the target's own already give those milliseconds to other deltas.

**Test.** `deltas_that_two_clusters_gave_other_milliseconds_count_once` failed before.

**Cost.** One more read for each such metric and window, which was not measured. A delta that reaches the target only after the import has copied it can still count twice, if it has to move.

## The first fix lost deltas

**Found by** the outside test of the fixes to writes, as `import-drops-equal-deltas-near-targets`.

**How it showed.** A sender of equal deltas was switched from one cluster to the other, or split between them. Nothing was sent to both, yet the import left deltas out and said that all were stored.

**Cause.** Any equal value within a second was taken for a moved copy, though no millisecond had been contested.

**Fix.** Most of that rule is undone. Only a swap counts: the clusters have different values at one millisecond, each has the other's value shortly before, and the target has nothing else in that second that the source lacks.
Such a millisecond could only have been refused as a conflict. Comparing claims would be exact, but a source does not give them to an import.

**Tests.** `equal_deltas_that_were_split_between_two_clusters_all_count` failed before.

**Cost.** Deltas of one millisecond that reached both clusters in different orders can count twice again if their values are equal, or if three or more are placed in a way that is no swap.
The first kind looks just like distinct deltas, and a loss is the worse mistake. Four distinct deltas that form a swap by chance count as two.

## Comparing claims

**Fix.** A remote read with `?claims=true` gives the tenant's claims, and the import reads those of both clusters. A delta is a copy if the target has its fingerprint, with its value.
Leaving out just those would lose one: the copy may lie where the source has another, equal delta, which then passes for stored. So the import follows such pairs until it reaches a sample that only the target has.

**Test.** `equal_deltas_that_two_clusters_gave_other_milliseconds_count_once` failed before.

**Cost.** Two to four more reads for each metric of deltas that both clusters have in a window. Not measured. A source of 0.5.0 gives no claims, so the rule of swaps and its faults remain for it.

**That doubled deltas with exemplars from a source that had been upgraded,** as the outside test of it showed: 19 for 12. Their fingerprints differ between the releases.
So a series whose claims match nowhere goes by swaps again, and four distinct deltas that form one by chance count as two. `so_do_deltas_that_they_also_gave_other_fingerprints` failed before. It is [now an expected failure](import-of-deltas-is-not-exact.md#other-fingerprints-in-each-cluster).

All of this was later [replaced by sending the claims](import-of-deltas-is-not-exact.md).
