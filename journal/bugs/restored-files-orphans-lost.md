# Logged samples stayed lost after their series' files were put back

**Found by.** The outside test of the operator's tools.

**How it showed.** A flush's labels and samples were both missing at a takeover, and were put back. 90 of 100 samples were gone, and `fsck` was clean.

**Cause.** The log names a series by its ordinal. With both files lost, nothing gave the rest of the id, so the samples were flushed with family
and group 0, where no reader looked.

**Fix.** If a database has a file of samples that starts at key 0, each matching series from a file of labels that was once lost gets a second
hit under that id. Listings and the check of late samples do the same. Nothing stored changes, so buckets that this has already happened
to are mended too.

**Rejected.** Treating the log from there on as a gap would need no reader to change. But giving up the lost files would then give up the samples of
sound series as well. Reading all such samples at the start of each query takes memory that no selector bounds.

**Test.** `losses::logged_samples_show_again_even_if_their_series_earlier_samples_were_lost_too` got 800 of 1,000 before the fix.

**Cost.** Only in such a database: one more page of an index, and the blocks of those samples.

**What remains.** Format 1 gave an ordinal again in each family. If a file of marks is lost as well, an ended series of format 1 could be shown the
samples of a living one with its ordinal. That takes three lost files, and was not tried.
