# Compacting very compressible lines passed `--memory`

**Found by** reading the code, and then shown in a test: 800 lines with 900 KB of repetitive metadata each took 704 MiB to compact.

**Cause.** Compaction fetches 8 MiB of stored blocks at a time, and decoded the text of all the loose ones at once. A block of 4 MiB can be stored in a
few hundred bytes. Comparing a resend with its original opened the text of every tied block at once too.

**Fix.** A window's text stays as it is stored until its block's turn. A window also ends at 2 million rows whose times are decoded, and ties are
compared 16 pairs at a time. Weighing blocks by the index's sizes was the first idea, but those leave out metadata.

**Test.** `crates/logs/tests/memory.rs`, with and without a resend.

**Cost.** More than 16 tied pairs of blocks take more rounds of GETs, in queries too.

**The reader's limits** were checked against the writer in the same pass, by reading. A block's 16,384 rows are the writer's own constant. A column may have 1 GiB, and
the writer closes a block at 4 MiB of text or labels and a partition at 512 streams. None can be passed.
