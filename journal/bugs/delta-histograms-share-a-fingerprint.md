# Delta histograms that differ only in their buckets conflict (open)

**Found by** an outside test of [the fix for aligned deltas](aligned-deltas-merge.md).

**How it shows.** Two replicas with one resource send a delta histogram for one interval, with the same count and sum and other buckets. In separate requests the second is refused as a `conflict`,
and is not moved to another millisecond. In one request both count, but a resend in the other order gets that refusal too.

**Cause.** A delta's fingerprint is its start, end, count and sum.

With the buckets in the fingerprint, every delta histogram that 0.3.0 stored would count twice if it were resent across the upgrade, with no error.

**Tried, and undone.** Each delta kept its fingerprint, and also claimed its millisecond with a hash of its buckets, in a second hidden series. It moved if it lost either claim.
On a real node, A and B differed only in their buckets, and C in its sum. Each had a count of 2.

| 0.3.0 stored | Then came | Right count | Today | With the attempt |
| --- | --- | --- | --- | --- |
| Nothing | A, B, B, A | 4 | 2, and B is refused | 4 |
| A | A | 2 | 2 | 2 |
| A | B, A | 4 | 2, and B is refused | 4, but B is refused, and A's buckets count twice |
| A | C, A | 4 | 4 | **6, with no error** |

0.3.0 made no second claim, so a newcomer takes it, and the resend then moves. That trades a refusal for a silent double at the upgrade. It also doubles the hidden series.
Moving a point after its samples have met a conflict was not built: by then those that met none are stored. A `service.instance.id` for each replica avoids the bug.

**Test.** `known_issue_delta_histograms_that_differ_only_in_their_buckets_both_count` in `e2e/translation.rs` is expected to fail.

**Ended** by [refusing deltas with no sender, and knowing a delta by its whole point](../otlp-deltas.md).
