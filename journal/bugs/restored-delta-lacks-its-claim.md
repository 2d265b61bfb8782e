# After a restore, a resent delta counted twice

**Found by** `tests/upgrades.py`, in one run. It restores a backup that was taken under load, and sent all records again in reverse order. Of 31 deltas, two to each millisecond, one counted twice.

**Cause.** A delta [claims its millisecond](../otlp-deltas.md) in a hidden series, which usually lies in another database than its value. A backup has each database as far as it was flushed, so it can have the value and not the claim.
If the other delta of that millisecond is then resent first, it takes the claim, and the first moves to a second place. The upgrade has no part in it.

It takes two deltas of one series in one millisecond, from the last minutes before the backup, that are sent again to the restored cluster in another order.

| Option | Why not |
| --- | --- |
| Refuse claims for the times that a backup may lack, as [after a deletion](delta-claims-go-apart-from-values.md) | Those are the very minutes that a sender replays to fill a restored cluster. Every such delta would be refused, to save a rare one from doubling |
| Let no delta of those times move | One that had moved, and whose claims are gone, takes the first place and counts twice |
| Copy the logs too | It would need a cut in which every claim is later than every value, and they share sections |
| For those times, read the series first, and let a delta adopt an unclaimed place that has its value | It looks exact, and is not. Among equal deltas one can adopt another's place, and the other then counts twice. A new delta that adopts a place is lost in silence |
| Refuse only moves at those times | A resend in the first order would lose the moved delta. And if the backup has only the moved value, that delta still takes the first place and counts twice |
| Copy the logs up to one `Last-Modified` | Reasoned. A claim's slot is stored before its value's is sent, so that is such a cut. But the copy would have to outrun the trimming of every log, and hold logs that can be replayed |
| Keep a claim in its value's database | A histogram's values lie in several |

**No rule that accepts every delta is exact.** Take a backup with two equal samples, 5 ms apart, and no claims. The earlier may be a delta that moved, or another one's own. The bytes are the same, and the right totals after a resend differ.

**Fix.** The map of a copy has `restored_below`, its horizon. The upgrade sets it for an earlier release's backup. For a delta that could move below that time, the gateway first reads its series and then their claims, by exact keys.
A sample without a claim, at one of the eight milliseconds that the delta may try, is then:

| That sample | The delta |
| --- | --- |
| Has another value | Skips that millisecond, as if it had lost the claim |
| Has its value, or the delta is a histogram | Is refused as `too_old`, with the cause. Nearly always it is that very sample |

So nobody ever claims such a millisecond, and each resend gets the same verdict. The minutes that the backup lacks can still be filled.

**Cost.** Two reads for each metric in a request with deltas of those times, for as long as they are retained. They were not timed. Other clusters and later deltas read nothing.
A delta that the backup lacks is refused if it shares a millisecond with such a sample, and has its value or is a histogram.

**Tests.** `deltas_that_are_resent_in_any_order_count_once_or_are_refused` cuts claims and samples at random points, for 120 seeds, and resends in random orders with lost writes. No total is too high, all that is missing was refused,
and sums of distinct values are exact. It failed without the read. `a_restored_sample_without_its_claim_is_neither_displaced_nor_counted_again` has the real commands, and replaces the script that was expected to fail.
`tests/upgrades.py` again resends in reverse order only.
