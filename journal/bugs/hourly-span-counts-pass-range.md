# Hourly counts of spans reached past a query's range, and could stop every node

**Found by** the outside test of clients.

**How it showed.** An instant count gave 480 for 320. If a listed span lay past the range's end, the task indexed past its last step and panicked. Its retries then stopped 3 of 3 nodes.

**Cause.** A range's edge opened its minute only if it lay within the segments that the range overlaps. In a pause between segments it did not, so the hour seemed whole. But the hour's sum also has the segments beyond the edge.

**Fix.** An hour's sum is used only if all of it that has spans lies within the range.

**Test.** `a_sum_by_the_hour_is_not_used_for_a_range_that_ends_or_begins_between_its_segments`, which failed before.

The random test of summaries had missed it, since its traffic never pauses.

**Cost.** Such an hour is read from its segments' counts.
