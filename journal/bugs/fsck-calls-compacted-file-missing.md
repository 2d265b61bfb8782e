# `fsck` said that a sound, live bucket lacked files

**Found by** a second reading of the changes, and shown on real nodes.

**How it showed.** One database had 2.1 GiB of lines and took two more a second, with a store at 200 ms and replaced files deleted after 35 s. `fsck` failed with "object … is missing".

**Cause.** It read a manifest's files oldest first, so the newest had been compacted and deleted by their turn. It then started over from nothing, and after three attempts reported the last one's problems.

**Fix.** It reads the newest first, and a later attempt repeats no checksum. Files of lines are decoded one by one, and none twice. If the third attempt still misses a file that the manifest has since dropped,
it says that the database could not be checked to the end, and names no object.

**Test.** `sim::lifecycle::nor_does_it_call_a_file_missing_that_was_replaced_during_a_long_check` named a missing object before.

**Cost.** One more read of the manifest after a third attempt.

## Samples and spans

Their files were decoded together, so every attempt began anew, and `fsck` could not finish while the database took writes.

**Fix.** A check that starts over decodes each file on its own, against the labels or indexes of the manifest in hand, and keeps what it has done. Only an attempt that leaves no less to do counts towards the three.

**Test.** `sim::lifecycle::a_long_check_of_live_spans_ends` was an expected failure.

**Cost.** Such a check reads the labels once for each file of samples, and counts a span twice if two files have it. A check that is slower than the database's writes still cannot finish, and says so.

Holding the newest files in memory was considered. Within `fsck`'s budget it would have covered only flushes of a few megabytes.
