# After a raised retention, spans were counted but not found by id

**Found** by reading, while fixing `bug-accepted-index-loss-fails-fsck.md`. It was not shown on a cluster.

**Cause.** An index file expires with its own spans, while a later segment that also holds them lives on. Expired spans that are still stored
show again when the floor falls, and then had no index. A search found their ids, and dropped them when it fetched the traces.

**Fix.** The engine says what is left of a list at a floor. Such an index leaves a tombstone until the segment ends. A first draft kept it for any
segment that overlapped it in time, which in a steady stream would have been for ever, so the sequences must overlap too.

**Test.** `expired_spans_that_a_later_segment_keeps_are_found_if_the_floor_falls` (`traces/tests/traces/losses.rs`). Its first version passed
without the fix, since a job that merges a flush into a segment gives the new index the time of both.

**Cost.** A look-up asks such a segment itself, at about three requests.

## Indexes that were merged out of order

A later reading found that an index was taken to end where the next begins. Two that are merged while a flush between them waits reach further, and
left no tombstone for the later one's segment. An index file now notes the last sequence that it points to, in a field that was zero. Files that 0.3.0
wrote keep the old rule. `so_are_those_of_an_index_that_was_merged_around_a_flush` failed before. There is no further cost.
