# A repeated export erased rows that had expired meanwhile

**Found by** the outside test of the operator's tools.

**How it showed.** An export ended in an incomplete file of 1,010 rows. After 1,000 of those had expired in the cluster, the same command left 11.

**Cause.** The file was replaced by a new read of its times.

**Fix.** The new file also gets each earlier row that the new read lacks. Identical lines are matched one for one. A sample is known by its series and time, so a revised value replaces the old one. An earlier file that cannot be read fails the command.

**Test.** `repeated_exports::a_repeated_export_keeps_the_rows_that_the_cluster_no_longer_has_and_doubles_none`.

**Cost.** The earlier file is read, twice if it has rows to keep, and takes 8 bytes of memory a row. The speed was not measured. Records that were deleted stay in a `-part` file, as they always did in a whole one.
If a later read shows another replica of an HA pair, the file has the samples of both for those times.

Reading only the newer times would miss late records. Keeping whichever file has more rows would lose the other's.

**Measured later.** The outside test of this fix found that a repeated export takes 10 to 16 times as long as the first: 192 s for 12 s, with 19M samples on a development build. 0.5.0 skipped the file in 0.2 s.
