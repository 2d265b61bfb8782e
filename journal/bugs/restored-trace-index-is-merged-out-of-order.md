# A restored index file was merged out of order

**Found by** the outside test of logs and traces. An index file was missing during a compaction, and then put back. After the next
compaction 5% of 7.3 million traces were "not found".

**Cause.** The merge took files of one sequence for one run in key order. The output of the compaction that went on without the file has that
sequence too, and overlaps it. Pages were written from unsorted entries.

**Fix.** A run also ends where keys overlap, so buckets that already hold such files merge rightly. A page whose entries are out of order or
out of its range is damaged, so a look-up asks the segments themselves, and `fsck` names the index.

**Old indexes.** An index that was already merged wrongly can have pages that look sound and lack entries. Readers therefore
[trust no index](accepted-index-loss-fails-fsck.md#all-old-indexes-are-distrusted) of the releases that had this bug.

**Test.** `an_index_file_that_compactions_went_on_without_is_merged_in_order_once_it_is_back` (`traces/tests/traces/losses.rs`). Its first
version passed without the fix: it kept files small throughout, so each was written from one sorted batch. With only the first run in small
files it failed.

**Cost.** One more pass over each page that is decoded.
