# Reading small files of spans together failed queries that had fitted

**Found by** a test of the fix for [cold trace queries](cold-trace-queries-outwait-restart.md). No release had it.

**How it showed.** A count over 32 files, each of 20 spans with 50 kB of text that compresses well, got 422 under a `--query-memory` of 12 MiB.

**Cause.** A unit counted as small by its spans and its stored bytes, and up to 32 small ones were read at once. Stored bytes say nothing of what a unit takes once it is decoded.

**Fix.** Up to 32 units are split at once, and each brings its blocks into the cache if they are under 256 KiB. They are then decoded only as many at a time as memory allows.

**Test.** `files_that_are_small_only_when_compressed_are_not_all_read_at_once`, which failed before. The two tests of reading files together still pass.

**Cost.** Files past 256 KiB are not fetched ahead. Over 32 cold files of 350 KiB, an outside test measured 4.0 s for a tag's values and 2.8 s for a search, where they had taken 0.7 and 1.0 s.
0.3.0 takes 10.5 and 3.9 s. Fetching by the size of only the columns that a query reads was not tried.
