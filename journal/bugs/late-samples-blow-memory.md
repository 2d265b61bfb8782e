# A few late samples took a writer past its memory

**Found by.** The outside test under stress.

**How it showed.** Eight requests of 130 kB, with one late sample for each series at times spread over three days, took a node of 2 GiB to 4 GiB.

**Cause.** To look up one sample of each series, a write decoded and held all their samples between its earliest and its latest.

**Fix.** `stored/points.rs` fetches only the blocks that may hold a wanted id at a wanted time, about 1 MiB at once, and decodes one series of one
block at a time. All of a writer's look-ups share 64 MiB of fetched bytes. The search for earlier ids reads labels in waves too.

**Test.** `late_samples_at_scattered_times_are_looked_up_a_block_at_a_time`, in `tests/memory.rs`, counts the heap: 97 MiB before, and under 16 now.

**Cost.** A look-up of over 16 MiB takes more round trips.
