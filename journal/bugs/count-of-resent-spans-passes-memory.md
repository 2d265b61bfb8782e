# A count of resent spans lacked memory

**Found by** the outside test of the fixes to storage.

**How it showed.** On a node of 512 MiB, after 240,000 wide spans had all been resent, `{} | count_over_time()` got 503 in 6 of 6 tries. Twice as many distinct spans were counted. 0.5.0 does the same.

**Cause.** Only their whole content tells whether two spans with the same ids and times are one. A unit of a search read all traces with such a tie again, whole and at once. Its size allowed only for the fields that the query names.

**Fix** (`traces/src/read/ties.rs`). Those traces are read in batches of about an eighth of the query's memory, and only the wanted fields of each batch are kept. Searches of whole traces, and `fsck`'s count, go the same way.

**Test.** `resent_spans_are_counted_in_less_memory_than_their_content_takes`.

**Cost.** A unit with over 256 such traces takes several rounds of reads, and may read a block in each. That was not measured.
