# Two leads on PromQL that are no bugs

Both come from the outside tests' comparisons with Prometheus 2. They were checked against the source of 3.14.0, which was not run.

**A filtered comparison fails with "multiple matches".** With two series on the left for one on the right, `a > on (job) b` fails here even if only one
passes. So it does in 3.14: `VectorBinop` records the match, and fails on a second, before it looks at `keep`. `names.test` now has the case.
The same holds for `{__name__=~"a|b"} > b`, where `b` also matches itself. Prometheus 2 looked at `keep` first.

**Sums of histograms with mixed zero thresholds depend on the order.** They do, if schemas differ as well. Adding widens the zero bucket to the end
of a bucket in use, and an earlier addition may have made that bucket wider. With a count just above 0.3 at schema 3, a histogram of schema 0,
and one with a threshold of 0.3, the threshold becomes 0.5 in that order, and 0.324 if the third comes second. `KahanAdd` has the same steps in the same order, so
Prometheus's answer depends on its order of series in the same way. Count and sum are equal, and each result is a true histogram of the observations.

Here the order was that of the shards. [That is fixed](bugs/histogram-sum-depends-on-order.md), though the answer is still not always Prometheus's.
