# A tail skipped late lines after a deletion

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** A pod's lines were deleted under an open tail. Another pod then sent ten lines of the same seconds, and the tail sent none.

**Cause.** A tail reads a second again only if its count has changed. A second with no lines left had no count, and so kept its old one.

**Fix.** Such a second counts 0. That alone would miss a deletion and a write between the same two polls, so each count also notes the [last removal](metadata-dropped-after-tenant-deletion.md), and is void after another.

**Test.** `a_tail_sends_late_lines_of_the_seconds_that_a_deletion_has_emptied`.

**Cost.** After each of its tenant's deletions, a tail reads the lines that it remembers once more.

## That fix let any deletion close a busy tail

**Found by** the outside test of this fix. A tail had sent 110,000 lines of 1 kB when an unrelated metric was deleted, and it closed.

**Cause.** The next poll read all those lines again, in pages of 100,000, which passed `--query-memory`.

**Fix.** A poll reads spans and pages of about 10,000 lines, and quarters a page that does not fit. Smaller pages alone would not do, since owners apply no limit while a deletion of lines is under way.

**Test.** `a_tail_that_has_sent_more_than_its_memory_outlasts_deletions`.

**Cost.** A round of requests for each 10,000 lines. Not measured.

**Smaller pages were not enough.** `a_tail_that_has_sent_more_than_its_memory_outlasts_deletions` then failed in one run of the whole suite. Three more runs passed. The first guess was that owners ignore a page's limit until a deletion is purged,
so a page that does not fit now halves its time. But with the purge held back, the old code did not fail either. The likelier cause, from reading, is that a failed page's tasks are dropped a moment later, and until then any charge
of the poll fails. So each page is now a query of its own. A poll can then hold twice the query's memory.
