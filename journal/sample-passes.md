# Fewer passes over a sample, and a share of memory for series

**Problem.** A sample took 4.5 times the CPU that its work needs, and the aim was twice. A node of 6 GiB refused series past 6.3M, where 90M on twelve need 7.5M, and as many followed.

**The aim for CPU is missed.** A sample is 7 to 15% cheaper, where it had to be under half.

## What changed

The figures are single runs of the examples `sample_stages`, `remote_write_speed` and `otlp_metrics_speed`, with old and new side by side on a busy machine. Changes in one row were not timed apart.

| Change | ns before | ns after |
| --- | --- | --- |
| A table tries the slot after the last series' before its map, and appends a usual float in one step | 216 | 171 |
| That, a Snappy buffer that each thread keeps, and XXH3 with AVX2: all of remote write 1.0 | 678 | 588 |
| Those, and a table of short symbols: all of remote write 2.0 | 716 | 616 |
| OTLP's names are translated once for each thread, labels are merged in runs, and most skip the search for replica labels: a cumulative sum, at best | 1,044 | 793 |
| The same: a histogram of 15 buckets | 7,524 | 5,008 |

A real node gains less, since HTTP, the kernel and its timers stay. It took 90,000 samples a second for 16 steady seconds with no flush, while other tests shared its cores. Versions took turns.
The new one also has every other change made since, and a tighter loop for 1.0's labels.

| ns a sample | Before | After |
| --- | --- | --- |
| Remote write 1.0 | 1,053, 1,116, 1,084 | 973, 993, 1,006 |
| Remote write 2.0 | 1,108, 1,184, 1,101 | 1,022, 1,013, 1,027 |
| OTLP | 2,088, 2,153, 2,136 | 1,822, 1,829, 1,821 |

## Wrong guesses

- **AVX2 would halve the hash.** Building a batch took 85 ns before and 90 after. Labels are too short for it, so it was taken out again.
- **The table was the largest part.** In a profile of known series it had a fifth. Snappy and the packing of labels have 31%, and hashing and copying them 13%.
- **A slot could keep its 32 bits of hash.** That broke the test of a series' memory. It keeps 8, and the part's checksum catches a wrong guess.

## What is left

| Cost | Way to it |
| --- | --- |
| Labels are packed and copied for series that the writer knows | The key is a hash of the packed form, so packing stays. The copy could go, if a request were decoded again when labels are wanted: about 6% |
| A new series takes 5.3 µs, of which zstd has a fifth and its flush about a quarter | One dictionary of labels for the part, the log and the file. Labels that equal the last series' are now not parsed, which was not timed |
| A retry of a flushed sample that is not its series' newest takes 1.3 µs, against 0.17 for a new one | It reads a block. A retry of the newest takes 0.1 µs, now also after a takeover |
| A sweep holds the table's lock over all its series, and waiting writes block their threads | A queue for each table |

## Memory

A series takes 73 bytes for good, and at least 70 between flushes. Both counted against the quarter of `--memory` for unflushed records, so series alone could keep a writer flushing.
Shrinking a series by a tenth would not have changed that. They now have a quarter of their own, and the default limit is twice as high.

Two nodes of 2 GiB took 5M series, scraped every 30 s, with no queries, lines or spans. Each owned half and followed the rest, which is a third of what a node of twelve has, in a third of its memory.
They and their load shared three cores, and the young cluster had a cutover. Each row is one run.

| Followers | Peak, MiB | Steady, MiB | Senders behind, at most |
| --- | --- | --- | --- |
| Load their series again after each flush | **2,495** | 1,450 | over 30 s |
| Freeze where their owner did | 1,763 | 1,430 | about 9 s |

In the first, short memory caused flushes, and each flush made a follower load a second table. A cutover still doubles the series that are held, until the old epoch closes.
The first run gave up 400 samples, and 44 of its 4,026 audit queries differed. That fits two missing scrapes, but was not traced. The second had no audit. A run of 1M series in 512 MiB was exact.
Six owners of 15M series each were not tried. They pass the default limit for one tenant, and would flush about once a scrape.
