# What a new series costs, and how many cores one range can use

## The problem

Every long stall of the incident at full size was one owner's, while new series arrived. Four ranges hold 55% of the samples, every request needs them, and a table did nearly all of a write under one lock.
A new series took about 11 µs over gateway, owner and standby. Its 300 bytes of labels were compressed and undone twice, and each of its dozen labels was looked up in the index on both copies.

The aims were 5 µs, and one range that takes 2.7M new series as fast as eight do. The first is about met. The second is not: a range has a higher ceiling, but still has one.

**The floor.** By estimate, a series must be hashed three times (0.15 µs), and written to 275 bytes of fresh memory in two tables (0.4 µs, mostly page faults). Its request must be decompressed and decoded (0.3 µs).
That is about 1 µs, and its first flush adds about half as much.

[A later entry](table-lock.md) found that these figures hold only for few ranges, and changed the symbols and the lock again.

## How it was measured

`cargo run --release -p treering-metrics --example new_series -- 13500 3 1` sends 2.7M new series through the encoder, one table on three threads, and a standby's table. It has no network and no compression.
It was run without huge pages, as a node is, and with one thread pinned to each of three cores. Other work shared those cores, so identical runs differ by 20%. No build had link-time optimization.

The real nodes are `treering dev`, on the same three cores as `treering bench --signals metrics --flat-out --scale 0.15 --duration 6s`. Their CPU includes the flushes that fell in the run.

## What was built

**Symbols.** A part spells each distinct label once. Both ends remember which label followed each, and a series is a count of labels that came as expected, a surprise, and so on.
Coding against the previous series' positions would be simpler, but a histogram's `le` shifts every later label. The owner merges the symbols of joined parts, and codes them again for the record,
which then holds only the series that it admitted. The index looks up each distinct label once a record, and changes each of its lists once.

A record is now about a fifth as large, but takes as much memory. Flushes and replays go by the log's size, so a table gives each record a weight, with 100 bytes more for each new series.

**A short turn at the lock.** Hashing and coding come before it, and indexing after the append. Whatever needs the labels sooner finishes that work itself: applying the record, a freeze, seeds and the audit.
A replay leaves its indexing to the threads that prepare later records, or to the next reader.

**Less work in that turn.** A new series with no relative skips the checks for variants. Series that count alike against the limit are counted as a run.
And 32 groups of series find their slots together, since each run of neighbours begins with three cache misses in a row.

| ns a new series, in the example | Gateway | Owner | Standby | Of that, in log order | Bytes sent, logged |
| --- | --- | --- | --- | --- | --- |
| Before | 250 to 300 | 2,200 to 2,850 | 1,250 to 1,370 | 1,060 to 1,160 | 299, 320 |
| Symbols, indexed outside the lock (one run, one thread) | 390 | 2,010 | 1,090 | 690 | 73, 63 |
| Also plain series directly, groups together, and fixed-size copies | 320 to 360 | 1,540 to 2,180 | 860 to 1,110 | 570 to 750 | |
| Also a replay's indexing apart, and counts in runs | 270 to 340 | 1,390 to 1,650 | 730 to 840 | 320 to 390 | |

The changes within a row were not timed apart, and the noise is as large as the third row's gain. Real nodes gain more, since they also compress less.

| Two real nodes, µs a new series | Runs | Acknowledgment p99 |
| --- | --- | --- |
| ac4d8574 | 8.5, 8.1, 7.2; earlier 9.3, 9.6, 7.7, 9.6 | 0.85 to 1.24 s |
| The first three rows, and no other change to writes | 5.7 | |
| 704283ce, which also has [one part a departure](departures.md) | 5.0, 5.5, 4.2, 4.5 | 0.53 to 0.82 s |

The last run was audited, and exact. The old version takes less than 11 µs here because half of these parts cross no network, and there are only two ranges.
With 480 slices in place of 48, a request's piece has four series, which share little: 122 bytes are sent for each, and the owner takes 2.6 µs.

## The ceiling that is left

| Time for 2.7M new series | One range | Eight |
| --- | --- | --- |
| Tables alone, before (one run) | 5.3 s | 3.3 s |
| Tables alone, now | 2.5, 2.6, 2.2 s | 1.9, 1.5, 1.7 s |
| One real node, before | 9.7, 9.3, 6.2 s | 9.9, 8.2, 7.4 s |
| One real node, now | 5.0, 4.9, 3.8 s | 4.6, 4.8, 3.6 s |

The real node proves little about the lock: it is its own gateway and is short of cores, so even the old version shows no difference. In the tables alone, one range is still 1.3 to 1.8 times slower than eight.
The first row's eight were held back too, since neighbouring parts then went to the same table. So a range takes about 1.1M new series a second, where it took 0.5M, or about 10M samples of known series.
The hottest range of the cold start gets 2.5M new series in 6 s.

**Lines and spans have no such lock.** Their writes are checked side by side, and only applying is serial. In a profile of the incident at full size, that took about 370 ns a line and under 10 a span. So a range's ceiling is about 2.7M lines a second, by arithmetic.

## Not built

| Option | Why not |
| --- | --- |
| Stripes by series hash, each a whole table | A part must be confirmed whole before any of it is stored, and its checksums span the stripes. Two parts must reach all stripes and the log in one order. A rule's series and the one that it shows as have different hashes but one place under the limit. And each run of neighbours would be cut up, so small parts would pay their misses once for each stripe. This is argued, not measured, and it is the way to remove the ceiling |
| A shared lock for known series, with a claim on each | In a ramp nearly every joined part has a new series, and would need the lock alone |
| An index of labels for each thread | Readers would follow several lists, and labels would be kept several times. Look-ups already need no lock |
| Logging the part's own symbols | A flood would log the labels of the series that were refused |
| Symbols into the file | A flush still spells each series and splits it into columns again, for about 0.5 µs. It now keeps the labels that a series shares with the one before |

## Wrong guesses

- **That overlapping the misses would speed up known series.** They take 400 ns under the lock at full size, but only about 100 in the example. With 480 slices the owner went from 216 ns to 170 and 185. With 48, and on the standby, the change is within the noise.
- **That smaller records would spare page faults.** They stayed at 0.2 a series. The tables' own memory is most of them.
- **That symbols would need no compression.** At 73 bytes a series, a part with labels still counts as text, and is compressed once. Its record is compressed only if it too has over 64 bytes a row, as with small pieces.
