# A writer full of series with one sample each could refuse writes until its timed flush

**Found by** the work on [the shared limit of series](shared-series-limit-refuses-for-good.md).

**How it showed.** With `--memory 256MiB` and 1.3 times the default series, which the limits allow, every write got 503 for over 200 s after a cutover. Nothing was lost.

**Cause.** An early flush went by a table's bytes in the log. A series' first sample after a flush takes about 80 bytes of memory for 3 of log, so memory
filled while every table still looked small.

**Fix.** While memory is tight, a table is also flushed if it has grown, since its last flush began, by as much as a large one would have.

| Attempt | What became of it |
| --- | --- |
| Counting the growth from the end of the last flush | What arrived during that flush could fill the memory. The attack on the fix showed the stall again. |
| Flushing every table while writes are refused | Not built. A writer that is nearly full of series would write a tiny file each second. |
| A test on a real node, with 500,000 series in 256 MiB | It was wrong: a series holds about 150 bytes for good, so that writer is full at 435,000 however it flushes. With 350,000 and 410,000, sent twice, it passed with and without the fix. |

**Test.** `records_that_take_far_more_memory_than_log_do_not_wait_for_the_timed_flush`, in the simulation. With the first attempt a write waited 123 s. 
`one_sample_each_of_many_series_does_not_wait_for_the_timed_flush` has a real node of 256 MiB and 450,000 series. With flushes for memory taken out of `relieve_memory`, its second round of samples
got 503 for 90 s, until the test gave up. With them, that round took as long as the first.

At 500,000 series, just under that node's default limit, the fix still helps, but two stretches of 100,000 samples took 22 and 41 s where 5 is usual, with up to 13 small flushes. At 450,000 the third and fourth rounds were as slow, on busy cores. Each was seen in one run of a development build, and not traced.

**Cost.** More and smaller files while a tight writer takes new series. It was not measured.
