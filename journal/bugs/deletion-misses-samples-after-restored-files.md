# A deletion left the samples that had been flushed while their labels were lost

**Found by** the outside test of repairs.

**How it showed.** A node started while its files were missing, and they were then put back. A later deletion hid a series at first. Once it was `processed`, the 50 samples that had been in the log showed again, and `fsck` passed.

**Cause.** Such samples are flushed under `Id::orphaned`. Readers join them to their series, but `ErasedSeries::find` listed only the ids that have labels. `fsck` uses the same search.

**Fix.** The search adds the orphaned id of each series whose file of labels was cut off, as readers do. Readers also [go on hiding](hot-selector-revives-deleted-samples.md), which covers what 0.5.0 has left.

**Test.** `a_purge_takes_the_samples_that_were_flushed_without_their_series`.

**Cost.** None. `fsck` now reports samples that 0.5.0 left in this way, and repeating the deletion removes them.
