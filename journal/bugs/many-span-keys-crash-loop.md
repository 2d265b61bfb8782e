# Spans whose keys all differ took a node past its memory

**Found** while fixing `bug-large-spans-compaction-loop.md`, by reading what else grows in a flush. Sixty spans of 99,000 keys each, no two
alike, took a node of 1 GiB to 1,332 MiB. A restart would replay the same flush.

**Cause.** A key takes ten bytes in the log, by which flushes are sized, and hundreds in a file's directory, names and index of values. A
head kept a map of them too.

**Fix.** A flush with over 100,000 distinct keys is written as several files. Plans count 2 KiB for each key, and no longer keep a
flush's files together. A head stops listing a chunk's keys at 20,000. A limit on a request's keys would have refused spans, and still
let many requests add up.

**Test.** `spans_whose_keys_all_differ_are_flushed_in_bounded_memory` (`traceql/tests/memory.rs`). It allows 256 MiB, and its flush took 306 as one
file. With 400 bytes a key in plans its compaction took 460 MiB, and with 1 KiB 320.

**Cost.** Such a flush has no spare, so the loss of one of its files fails every look-up of its range of keys, by name.
