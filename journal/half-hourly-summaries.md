# Summaries by the half hour, in a tenth of the bytes

**Problem.** [Hourly summaries](hourly-summaries.md) used the codec of fresh flushes: one width for all of a series' steps, which the jump across an hour sets. They added 81% to `http_requests_total`.
And Grafana graphs 30 days in steps of 30 minutes, which they did not serve.

**Roofline.** At scrapes of 6 s a half hour keeps 14 of 300 samples. Eleven follow a neighbour, and cost what they do in the block. Two jumps cost a few bits more. That is about 7%.

| Option | Verdict |
| --- | --- |
| The blocks' packed codec | Its predictors take all steps to be alike. Its tables would be a sixth of a summary, and one series cannot be read alone. On paper |
| No edges in the last minute | Half the samples, but `$__rate_interval` needs them |
| **Store how many scrapes each kept sample skips, predict from that, and code the errors with no table** | Chosen |

A counter gets no sums: they would be a third of its summary by arithmetic, and only `avg_over_time` and `sum_over_time` use them. Those now decode it.

## Measured

`experiments/long-ranges/summaries.py`: 12 hours of 65M of Larkspur's samples, compacted. Shares are of the blocks' own bytes, read from the files' indexes.

| | Hourly | By the half hour | And resting counters share their times |
| --- | --- | --- | --- |
| `http_requests_total` | 81% | 42% | **12%** |
| The requests' buckets | 42% | 22% | 10% |
| All metrics | 19% | 14% | 11% |

**The wrong guess was in what is kept, and not in the codec.** A summary kept the first sample that had the greatest value. In a counter that rests, that lies anywhere, so each series had times of its own.
An extreme that equals the last sample is no longer kept.

With the store at 20 to 200 ms and empty caches, as MB and CPU ms of three runs. The machine was about a fifth slower for the second column, as the last row shows. All replies had the same bytes.

| `sum(rate())` of | Step | 0b9bef3a | Now |
| --- | --- | --- | --- |
| Requests | 1 hour | 1.97; 24 to 28 | 0.60; 28 to 36 |
| | 30 minutes | 1.41; 73 to 80 | 0.60; 27 to 31 |
| Buckets | 1 hour | 4.61; 44 to 53 | 1.57; 53 to 62 |
| | 30 minutes | 7.25; 193 to 199 | 1.57; 60 to 62 |
| Requests | No summary's | 1.41; 70 to 76 | 1.41; 87 to 99 |

Writing, flushing and compacting took 53 CPU-s before, and 43 and 65 in two runs after, so the noise hides any change.

**What got worse.** Steps of an hour or more decode twice the samples, from a slower code. Series that share their times hide that. Thirty series that each lie alone in their blocks took [four times the CPU](pairs-from-summaries.md#measured),
for under a third of the bytes and about the same wait. Taking several numbers from each word gained nothing measurable. The next step is to give the reader only the edges that its windows have.

At slower scrapes the share rises. A test holds it under a fifth at 15 s, and by arithmetic it is about a fifth at 30 s and a third at 60 s.
