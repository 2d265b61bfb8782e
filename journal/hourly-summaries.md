# Hourly summaries of samples

**Problem.** Any window's edge voided a block's summary, so a 30-day graph decoded every sample. A listing of a past hour did too.

| Option | Verdict |
| --- | --- |
| Edges every 5 minutes | About a third more bytes by arithmetic, no gain at 30 s scrapes, and `$__rate_interval` misses them by one scrape. Not built |
| Downsampled series | They change answers, and late samples make them wrong |
| **Edges 5 minutes before each hour, and all of its last minute** | Serves steps of whole hours with the usual widths. Other graphs decode as before |

`experiments/hourly-summaries/measure.sh`, on a busy machine, in CPU ms. The first two columns are release builds in turn, over 7 days. The last is one run of a test build over 3 days, so compare it only with its own last row, which takes no summary.

| Query, in hourly steps | a5ff6f4 | At most a third of the block's bytes | **At most a third of a byte a sample** |
| --- | --- | --- | --- |
| Pods of a past hour | 384, 340 | 20, 28, 20 | 36 |
| Requests' `rate[1h]` | 146, 150 | 160, 162, 152 | 20 |
| Buckets' `rate[1h]` | 446, 460 | 352, 356, 324 | 50 |
| Buckets' `rate[30m]` | 444, 408 | 488, 534, 490 | 334 |

The first bound was a wrong guess: counters compress so well that their summaries were dropped. The price of the second is 0.83 bytes a sample for 0.70, about 2% of all stored bytes.
A gain of 7 takes the fleet's 4.4 minutes to about 40 s, where the target is 10. Graphs that miss the edges were also 10 to 25% slower, which is not explained.

## Rules in detail, at `025adb94`

A packed block has a summary if its series have 256 samples on average, and the summary takes at most an eighth of its bytes. An hourly one may take a third of a byte a sample.

| Fidelity | Samples kept | Used for | Given to a series with |
| --- | --- | --- | --- |
| 0 | the first and the last | listings | a NaN or a value over 10^250, or many stale markers |
| 1 | also the least, the greatest, and stale markers | `delta`; `avg`, `count`, `first`, `last`, `max`, `min`, `present` and `sum_over_time` | many falls: over 4, and 1 for each 512 samples |
| 2 | also both sides of each fall | also `rate`, `increase`, `resets` | the rest |

A query takes a summary for a block that no edge of its windows cuts. It takes an hourly summary if all its windows begin and end at those
edges, as they do with steps of whole hours and an instant selector, `[5m]`, `[$__interval]` or `[$__rate_interval]`. A series is read in full if its summary falls short, if a
late sample lies inside the block, if it also has histograms, or if it is one of an HA pair. Answers are those of decoding, to the
bit. Only a sum of fractions can round otherwise, in its last bit, since its terms are added in another order.
