# Long and varied levels ended a node in every compaction

**Found by** the outside test of memory.

**How it showed.** A node of 2 GiB acknowledged 700,000 lines, each with 2 kB of its message in the metadata `level`. Their compaction passed 2,560 MiB, and so did each restart.

**Cause.** `TotalsWriter` keeps each distinct level of a whole compaction as a key. Its limit counted cells and streams, but neither the series nor their text.

**Fix.** It counts both, against the [workspace](span-compaction-ignores-memory.md). Past that the files get no totals, as was already so for too many cells, and queries read their blocks.

**Test.** `lines_that_each_have_a_level_of_their_own_are_compacted_within_the_workspace`, with long levels and with many short ones. The first case peaks at 543 MiB.

**Cost.** None for ordinary levels.
