# After a restore, a resent delta can count twice (open)

**Found by** `tests/upgrades.py`, in one run. It restores a backup that was taken under load, and sent all records again in reverse order. Of 31 deltas, two to each millisecond, one counted twice.

**Cause.** A delta [claims its millisecond](../otlp-deltas.md) in a hidden series, which usually lies in another database than its value. A backup has each database as far as it was flushed, so it can have the value and not the claim.
If the other delta of that millisecond is then resent first, it takes the claim, and the first moves to a second place. The upgrade has no part in it.

It takes two deltas of one series in one millisecond, from the last minutes before the backup, that are sent again to the restored cluster in another order.

| Option | Why not |
| --- | --- |
| Refuse claims for the times that a backup may lack, as [after a deletion](delta-claims-go-apart-from-values.md) | Those are the very minutes that a sender replays to fill a restored cluster. Every such delta would be refused, to save a rare one from doubling |
| Let no delta of those times move | One that had moved, and whose claims are gone, takes the first place and counts twice |
| Copy the logs too | It would need a cut in which every claim is later than every value, and they share sections |
| For those times, read the series first, and let a delta adopt an unclaimed place that has its value | It looks exact, but puts a read in the write path, and the copy would have to store its doubtful times. It was not built |
| Refuse only moves at those times | A resend in the first order would lose the moved delta. And if the backup has only the moved value, that delta still takes the first place and counts twice |
| Copy the logs up to one `Last-Modified` | Reasoned. A claim's slot is stored before its value's is sent, so that is such a cut. But the copy would have to outrun the trimming of every log, and hold logs that can be replayed |
| Keep a claim in its value's database | A histogram's values lie in several |

**Test.** `tests/known-issues/restored_delta_counts_twice.py` is expected to fail. It has the values' database flush first, and resends in reverse: 12 orders for 11, on a3b33d0d too.
`tests/upgrades.py` met this only by chance, and now resends a restored backup's deltas in their first order before the others, as a sender's queue does.
