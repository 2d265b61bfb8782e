# A deletion closes many large tails on a small node (open)

**Found by** the outside test of the fixes of queries.

**How it showed.** A node of 1 GiB had 16 tails over 30,000 recent lines of 8 kB. An unrelated deletion stalled them for 58 s, and closed 14 for lack of memory. 0.5.0 cannot open such tails at all.

**Cause.** [After a deletion](tail-skips-lines-after-a-deletion.md) all of a tenant's tails read their seconds again at once. A page shrinks only if it passes its own query's memory, and a failed poll keeps no progress.

**An attempt, not kept.** A page shrank on the node's refusal too. A tail still did not open within 40 s while other queries held 52 of 64 MiB. Why was not traced.

**Not yet tried.** Ignoring deletions of other signals.

**Test.** `known_issue_a_tail_reads_smaller_pages_while_other_queries_hold_most_of_that_memory` is expected to fail. It has the shortage, and no deletion.
