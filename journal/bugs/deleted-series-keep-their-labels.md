# A deleted series' labels stayed in the bucket

**Found by** a review of the code, when deletion was built.

**How it showed.** After `processed`, a file of labels still had the deleted series, and with it whatever secret a label held, until the retention passed.

**Cause.** A table and its followers store a series' labels once. Taking them from a file would orphan the series' next samples.

**Fix.** A purge [ends the series that it has emptied, and then drops their labels](../erasure.md#labels-of-series).

**Test.** `policy::the_labels_of_a_deleted_series_leave_the_bucket_and_the_later_epoch_that_was_given_them`, which was expected to fail before. `heirs::so_it_does_while_purges_end_series_and_drop_their_labels` runs the real tables with deletions under seeded faults.

**Cost.** After a deletion of samples or of a tenant, each database that it reaches reads its labels once or twice more. One with an emptied series also flushes once more, reads them up to five times in all, and rewrites its living labels. Purges for a retention do none of this. Deleting a seventh of 200,000 series took a node 2.2 s of CPU where it took 1.6, and was processed after 39 s where it was after 38. That is one run each, of a test build on a busy machine.
