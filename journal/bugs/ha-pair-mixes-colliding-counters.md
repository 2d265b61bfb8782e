# A pair's replicas each kept another of two colliding counters

**Found by** an outside test.

**How it showed.** With `drop_labels: [pod]`, each replica reached another pod first. The graph jumped between 1,000 and 50,000 at every switch of replica.

**Cause.** Collisions were judged by stored series, and each replica has its own.

**Fix.** The replicas of a series are siblings, [as a histogram's buckets are](colliding-pods-split-a-histogram.md).

**Test.** The same as for buckets.

**Cost.** The same.
