# A filter that was cut short was neither listed nor rebuilt

**Found by** the outside test of the archive and of repairs.

**How it showed.** Answers stayed right, but each wide query of that epoch waited 5 s, for good. `fsck` passed.

**Cause.** The sweep looked only at names, and `fsck` did not read `summaries/`.

**Fix.** The sweep also compares each filter's size with the map's. `fsck` verifies its checksum, and says to delete a damaged one.

**Test.** `sim::archive::volumes_and_filters_that_are_cut_short_are_named_and_written_again`.

**Cost.** `fsck` reads every filter. The sweep does not, because one can take tens of megabytes, so a filter with a flipped bit stays until it is deleted.
