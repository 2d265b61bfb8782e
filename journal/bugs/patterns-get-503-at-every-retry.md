# `patterns` got 503 at every retry, at some steps

**Found by** the outside test of [the fix of its 422](patterns-get-422-on-many-names.md). 0.5.0 does the same.

**How it showed.** On an idle node of 1 GiB, 20,000 outlines were answered in steps of 1, 2 and 7 s. In steps of 3 to 5 s the node grew from 100 to 880 MB, and refused.

**Cause.** Each series' column of steps was collected in place from a vector of cells, and so kept that vector's buffer, which is five times what was charged. Most range aggregations of LogQL did so.

**Fix.** The column gets a buffer of its own.

**Test.** `columns_take_what_they_are_charged`, in `logql/tests/memory.rs`, took 165 MiB of 32 before.

**Cost.** One more allocation for each series.
