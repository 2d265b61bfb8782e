# A tail skipped late lines after a deletion

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** A pod's lines were deleted under an open tail. Another pod then sent ten lines of the same seconds, and the tail sent none.

**Cause.** A tail reads a second again only if its count has changed. A second with no lines left had no count, and so kept its old one.

**Fix.** Such a second counts 0. That alone would miss a deletion and a write between the same two polls, so each count also notes the [last removal](metadata-dropped-after-tenant-deletion.md), and is void after another.

**Test.** `a_tail_sends_late_lines_of_the_seconds_that_a_deletion_has_emptied`.

**Cost.** After each of its tenant's deletions, a tail reads the lines that it remembers once more.
