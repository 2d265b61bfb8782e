# A query of samples could hold a core for good

**Found by** a reading of the code in an outside test, and shown on the engine alone.

**How it showed.** With a limit of 6 MiB, two reads each spun for 13 minutes, until they were killed. No time-out could end them. One had 900 series with long names of
replicas, and the other one series of 900 replicas among 99 small ones.

**Cause.** Series that do not fit in memory together are joined in passes, by ranges of their hashes.

- Each pass kept the replicas' names of all series, so it was full however narrow it became.
- A pass never widened again. One large series narrowed it to one hash, and billions of passes followed.
- A pass over cached labels awaited nothing, so it could not be cancelled.

**Fix.** A pass keeps only its own series' names, one that had room doubles the next, and the task yields between passes.

**Tests,** in `pairs`. `replicas_names_that_fill_a_pass_are_read_in_several` and `passes_widen_again_after_a_series_that_fills_one_alone` never ended before.

**Cost.** None was measured.
