# Series that end

A writer kept about 100 B for every series that its database ever had, a takeover spent 1 to 1.7 µs on each, and every
query matched against all their labels. With pods that live 4 hours, a 30-day database has 180 series for each active
one: 27 GB and minutes of takeover for a range of 1.5M.

## Options

Only the last was built. The others lost on arithmetic.

| Option | Why not |
| --- | --- |
| A new epoch each day | Still 7 series for each active one. A 30-day query visits 30 × 4 databases at 3 requests each, against a budget of 200. |
| Ids that last one fixed period, as in Prometheus's blocks | Simple, and late samples need no search. But every boundary is a cutover's burst, and a long query reads labels once a period. |
| Forget a series, and look its id up when it returns | Every new series must then be proved new, against all labels ever stored. |
| **Forget a series, and give it a new id when it returns** | |

The last needs no look-up for a sample later than every forgotten one, which is all live traffic: one comparison with a
watermark. Readers already joined series across epochs by their labels, and now do so within a database too.

## What made it hard

**Late samples.** One at or below the watermark may repeat a sample under an old id. The writer searches the blocks of
labels of that family and time by hash, and keeps the answer for at least an hour on each side, so a backfill asks once
for each series and stretch of time.

**A series' first time is not known when its labels are written**, since a late sample can lower it. Without a first
time, a search 20 days back would read 20 days of labels. So lowering it writes a mark, twice as far back as needed,
which makes a backfill that runs backwards write a logarithmic number of them.

**Idleness by sample time alone would thrash an import.** History sent to a live database is always an hour behind. A
series must also have been untouched since the last sweep. Sweeping when the map has doubled was rejected for the same
reason: an import that cycles through more series than one flush holds would lose each before its second sample.

**Ends are not logged.** If an owner dies between a sweep and its flush, the log may register a series that the files
still show as living. Replay takes that as the end of the old id. A test covers it.

**Ids must never be reused**, and a takeover does not read ended series. One number is enough: every family continues
above the highest ordinal that has ended in any family. That leaves gaps, so the flush's counting sort became a radix
sort, which still takes one pass when ordinals are dense.

## Checked

In `tests/storage/churn.rs`, half of 2,000 series are replaced each hour. After 60 hours the writer holds no more than
after 5. After 100, living labels are under a fifteenth of the ended ones. Eighty seeded histories, in which series end
and return around late samples, retries, takeovers and cutovers, match a model. Nothing was run for 30 days at full size.

A series that is written less often than hourly gets an id for each sample, at about 11 B of labels each.

## Rules in detail, at `025adb94`

| Step | What happens |
| --- | --- |
| Sweep | At a flush, once the database's newest sample has moved on by 15 minutes, or after 64 flushes. A series ends if no write has named it since the last sweep, and its newest sample is an hour behind the database's. The writer forgets it and flushes a mark. While the writer holds as many of a tenant's series as its limit, there is also a sweep for each flush and each minute of sample time. |
| Retire | Once one living series in eight has a mark, a compaction moves ended series' labels to files with a time range. Takeovers never read those, queries prune them, and retention drops them. The marks with the highest ordinal and the latest time are kept for good. |
| Return | A series that comes back gets a new id. Readers join ids by their labels. |
| Late sample | One that is no later than the newest sample of any ended series is also compared with its series' earlier ids, which the writer finds by hash in the files of labels. |
