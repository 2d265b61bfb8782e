# Merging replicas was neither charged nor stoppable

**Found by** a reading of the code.

**How it showed.** A pair of 100,000 samples each was merged within a query memory of 12 MiB, though its points took over 15 MB. With 300 replicas, a merge never yielded.

**Cause.** Only the decoded samples were charged, and the merge was one synchronous call, in which each replica is compared with every other.

**Fix.** The points are charged, and the merge gives way.

**Test.** `pairs::merging_replicas_counts_against_the_querys_memory` and `merging_many_replicas_can_be_stopped`, which both failed before the fix.

**Cost.** The longest pair of a part is charged five times what it was.
