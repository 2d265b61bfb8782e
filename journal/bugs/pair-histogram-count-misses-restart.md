# `histogram_count` of a pair's increase missed a restart

**Found by** an outside test.

**How it showed.** A target restarted where the window changed replica, and then had more observations than before, in other buckets. `increase(h[12m])` counted the restart, and `histogram_count` of it did not.

**Cause.** Under `histogram_count`, buckets are dropped once each sample has a hint of whether it fell. At a switch the hint was worked out again, from the totals alone.

**Fix.** A switch compares the two stored histograms, with their buckets. The checks of a counter's switches use counts alone, so they are the same with and without buckets.

**Test.** `pairs::exact::a_restart_that_shows_only_in_the_buckets_counts_at_a_switch` failed before. The seeded tests have `moving_native`.

**Cost.** Two histograms are decoded for each switch in each window.
