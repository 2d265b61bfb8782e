# A gateway with many jobs kept reading its spellings again

**Found by** a reading of the cache's code, and shown by a test of it.

**How it showed.** With 500 names for each of 6,000 jobs, 158 of 512 objects had left the cache. A request for such a job waits for two GETs, and is decoded twice. No label was wrong.

**Cause.** The cache held 2 million entries on a node of any size.

**Fix.** It grows with `--memory`, by 1.6 million entries for each GiB.

**Test.** `spellings::stored::tests::a_gateway_of_4_gib_remembers_500_names_of_each_of_6000_jobs`. With the former size, its 158 objects are missing.

**Cost.** A full cache takes about 4% of `--memory`, which no share counts.

**The limit.** Whole objects are cached, with the entries of past releases. A gateway that is too small for them still reads them again.

**Replaced** by [translating with no state](../otlp-names.md).
