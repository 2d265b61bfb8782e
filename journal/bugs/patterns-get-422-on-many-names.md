# `patterns` got 422 for lines that differ in a word

**Found by** the outside test of queries.

**How it showed.** 20,000 lines with one pattern needed over 204 MiB in steps of 2 s.

**Cause.** Each outline got a full column of steps before outlines were joined.

**Fix.** The querier keeps only the steps that have lines. If the shards' columns do not fit, it asks for a quarter as many steps at a time, as `quantile` does.

**What was rejected.** A second round that counts by the joined outlines needs a task that 0.5.0 does not know.

**Test.** `patterns_need_no_column_for_each_variant`, which was an expected failure, and now checks every count.

**Cost.** Such a request wastes its failed attempts. One that fits runs as before.

**Its script is wrong once the query is answered.** One of its generated names is `error`, so that line has another level, and the reply rightly has the pattern twice: 19,999 lines and 1. The script keeps only the last, and reports a bug. Keyed by pattern and level, it passes.
