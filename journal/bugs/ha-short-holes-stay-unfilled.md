# A range missed a spike that only the other replica saw

**Found by** an outside test.

**How it showed.** If both replicas had missed a scrape in a window, holes of up to a minute stayed, so `max_over_time` lacked what the other had read there.

**Cause.** Short holes were left so that a skew would meet fewer switches.

**Fix.** Each missed scrape is filled, for every function alike. A first version measured whether a filler "only saw the same ending" after cutting off the samples near the hole's edges, and so left out lone fillers.

**Test.** `pairs::exact::a_window_lacks_no_scrape_that_a_replica_made` failed before, at seed 7.

**Cost.** More windows are spliced, and so are not read from summaries. See [the decision](../ha-right-clocks.md#cost).
