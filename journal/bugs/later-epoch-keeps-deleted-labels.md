# A later epoch kept the labels of a deleted series

**Found by** reading the purge, and then shown on a real node.

**How it showed.** A series was deleted up to its last sample, which lay before a cutover. After `processed`, a file of the new epoch still had its labels.

**Cause.** A new epoch is seeded with the labels of active series. Only the databases that a deletion's times reach were purged.

**Fix.** A deletion of samples also has those epochs purged that began in the hour after its end, and the next one. Purging all later epochs would wake a year of databases to delete one old day.

**Test.** `policy::the_labels_of_a_deleted_series_leave_the_bucket_and_the_later_epoch_that_was_given_them` failed before.

**Cost.** Such a deletion wakes and searches at least one more epoch, if there is one.

**What stays,** by reading: a seed that arrives after its database was purged, in a cutover during the deletion. And one that was handed on through further epochs, by ranges that had no sample at all.
