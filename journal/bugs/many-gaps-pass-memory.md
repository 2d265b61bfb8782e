# Gaps in many databases took an heir past its memory

**Found by** a reading of [the fix that loads a gap's samples](conflict-with-lost-file-acknowledged.md), and then shown on a real node. No release has it.

**How it showed.** Ten databases each had a gap of 4 million samples. A node of 512 MiB that opened them all reached 602.

**Cause.** Each opening loaded its first gap at once, so none saw what the others took, and all were in memory before the writer could let any go. Each also fetched whole slots.

**Fix.** Gaps load together only while eight times their bytes fit in the tables' memory. Only a database's own sections are fetched.

**Test.** `sim::gaps::databases_that_open_together_load_no_more_gaps_than_fill_their_memory` was seen to fail without it. The real node now reaches 252 MiB.

**Cost.** Databases with large gaps open one after another, and an opening with a gap lists its log once more.

**What did not show it.** Four gaps in each of 16 ranges came to 429 MiB, and 14 gaps that were made on the small node itself to 206, since those that it held made it flush sooner.
