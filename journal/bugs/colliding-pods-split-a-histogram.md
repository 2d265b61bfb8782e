# Two pods each won some of one histogram's buckets

**Found by** an outside test.

**How it showed.** With `drop_labels: [pod]`, the first request had one pod's low buckets and the other's high ones. The quantile was neither pod's, for as long as both ran.

**Cause.** Each stored series went to the source that reached it first.

**Fix.** Where two sources collide, [the one that has the eldest of the siblings takes over](../what-a-sample-is-stored-as.md#two-pods-that-split-a-histogram-or-a-pair).

**Test.** `collisions::one_pod_gets_all_buckets_and_replicas_whatever_their_order_and_so_does_the_next`, which ended with three pods in one histogram before.

**Cost.** A writer keeps about 20 to 40 bytes for each relabelled histogram, and for each relabelled series of a pair.

**What stays.** A series that changes hands has one false step. Siblings in two ranges are not compared, and [a split at a takeover or just after a cutover stays](newcomer-takes-established-histogram.md). Nor does a series change hands while the other pod's sample always comes first and is dated no earlier.
