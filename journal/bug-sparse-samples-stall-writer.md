# A writer full of series with one sample each refused writes until its timed flush

**Found by** the work on [the shared limit of series](bug-shared-series-limit-refuses-for-good.md).

**How it showed.** With `--memory 256MiB` and twice the default series, every write got 503 for over 90 s. At 1.3 times the default, which the limits allow, that
lasted over 200 s after a cutover. Nothing was lost.

**Cause.** An early flush went by a table's bytes in the log. A series' first sample after a flush takes about 80 bytes of memory for 3 of log, so memory
filled while every table still looked small.

**Fix.** While memory is tight, a table is also flushed if it has grown since its last flush by as much as a large one would have.

Flushing every table while writes are refused was weighed. A writer that is truly full of series would then write a tiny file each second.

**Test.** `one_sample_each_of_many_series_does_not_wait_for_the_timed_flush`, which gave up on a write before.

**Cost.** More and smaller files while a tight writer takes new series. It was not measured.
