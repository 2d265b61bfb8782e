# One histogram's long history took every compaction past the memory

**Found by.** The outside test of guards and limits.

**How it showed.** Sixteen days of one histogram of 160 buckets, one a second, took a node of 1 GiB past 1.5 GiB, and again after each restart.

**Cause.** A merge decoded each series whole. A histogram of a few stored bytes takes 1.4 KB decoded. A flush did the same, and a query charged
for a series only once it had decoded it.

**Fix.** A series of over a million numbers is merged in pieces: `segment/long.rs` always decodes the earliest block of any input, and gives out
what no unread block can precede. Pieces are written in blocks of their own, which the layout already allowed, so d01889f reads them. A
slab that an earlier version wrote around such a series is opened a block at a time. A flush sorts histograms while they are still coded.
A query is charged block by block.

**Rejected.** Running the whole job in slices of time would read every other series' blocks again for each slice, and leave a file for each.

**Test.** `a_long_history_of_one_histogram_is_flushed_merged_and_read_in_pieces`, in `tests/memory.rs`, allows 80 MiB each to flushes, the merge and a
query. Before the fix its first flush asked for 542 MiB. The case that was found now peaks at 439 MiB. On real nodes, 80,000 histograms of
one series, half written by d01889f, were merged by this version and then counted exactly by both.

**Cost.** A long series' first blocks are decoded twice.
