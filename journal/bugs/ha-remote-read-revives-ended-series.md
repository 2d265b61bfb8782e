# Remote read and `/federate` revived a pair's ended series

**Found by** the outside test of queries.

**How it showed.** A Prometheus that read from Treering summed 2 for 1, for 5 minutes after a pod was replaced.

**Cause.** Raw reads took what a range selector shows, which has no stale markers.

**Fix.** They get one fixed series, with a marker wherever an instant selector ends it, and no sample while it is ended.

**Test.** `a_series_ends_in_the_copy_as_its_successor_begins`, which failed before.

**Cost.** A raw read of a pair looks 10 minutes back and 5 ahead. It was not timed.
