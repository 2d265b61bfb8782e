# Making samples fast, end to end

Each round profiled the real binary with `perf`, under `treering bench --signals metrics`. The machine had five to forty
runnable threads for each of its 32 cores, so CPU time is rough, and wall time says little. Each figure is one run.

## Against VictoriaMetrics

One node, both pinned to 8 cores at the same time, `--scale 0.02 --flat-out --duration 720s`: 43M samples of 360,000
series. Treering's run ends before its first compaction of samples, which costs about 50 ns a sample more.

| | Treering | VictoriaMetrics |
| --- | --- | --- |
| Samples a CPU-second, remote write 1.0 | 1,470,000 (1,170,000 before this work, unpinned) | 281,000 |
| `sum(rate)` of 100,000 series, CPU ms | 231 | 834 |
| `histogram_quantile` of 10,000 series | 41 | 78 |
| `sum(rate)` of 1,000 series | 9.3 | 9.3 |
| One metric of one service | 1.5 | 1.3 |

So the two small queries only draw level, and the quantile just misses twice as fast. Treering's data was in the small
files of flushes, and VictoriaMetrics' was fully merged.

In runs a quarter as long, where new series weigh more, remote write 2.0 made 1,050,000 samples a CPU-second, OTLP over
gRPC 960,000 and over HTTP 830,000. Requests of 200 samples made 270,000 in a run of only five scrapes, with 41% of the
time in a kernel lock, so that figure says little.

## Real data

Prometheus 2.42 scraped itself, VictoriaMetrics and Treering nodes every 2 s for eight minutes: 2,302 series and 430,000
samples. `examples/recorded.rs` stored its dump, and VictoriaMetrics took it by remote write and a forced merge.

| B a sample | Samples | Labels or index |
| --- | --- | --- |
| Treering | 0.207 | 0.045 |
| VictoriaMetrics | 0.609 | 0.618 |

It is a short recording of mostly idle programs. The Larkspur data of [sample-codec.md](sample-codec.md) now takes 0.629 B
a sample, from 0.634.

## What paid

| Change | Why | Result |
| --- | --- | --- |
| Flushed blocks as steps of one width, with shared times | Each sample went through a chain of float and integer conversions: 21% of query CPU | Decoding takes about a third as long |
| Opened blocks cached, as the narrowest integers | A few series paid for a block's whole streams, each time | 120 of 188,000 series: 5 ms to 1.2 (closed) or 3 to 4 (live). A retry of compacted samples: 52 µs to 11 over many requests. The first request still opens its blocks, and took 14 µs among 20,000 series, where it had taken 5 |
| Windows and extrapolation kept from one series to the next | Neighbours share their scrape times | About a third off `rate` |
| Labels copied 64 bytes at a time, and batches reserved | Twenty short `memcpy` calls a series, and growth by doubling | About a tenth of ingest |
| Unflushed rows of 16 bytes, from 24 | A scrape's rows share their time and record | |
| LZ4 for log records that have labels | 1.5M new series were 390 MB of log in 6 s, and writes were refused because flushes were behind | No such refusal since |

## What did not, or not enough

- **The first limit on opened blocks** was 16 MB a scan. One retried request touches more, so retries stayed at 50 µs.
- **A hash map for each series' unflushed rows**, which gaps in ordinals seemed to need, took a retry from 0.8 to 2.7 µs.
  Buckets by the ordinal's low bits take 1.3.
- **Splicing OTLP labels** in place of sorting them for each bucket removed the sort from the profile, but the total did
  not move beyond the noise. Comparing empty strings then showed as 8% in `memcmp`. That was changed, and not measured again.
- **Listing metric names with no selector** now skips blocks that can add no name, and asks the writer for samples only
  where the files leave a name in doubt. With 10,051 names in 1.5M series it still takes 170 to 320 ms warm, from about
  500: nearly every block has a name of its own, and each name needs a sample in the range to prove it present.
- **The `sirocco` backend of flate2** inflated OTLP metrics at 1,284 MB/s, against 1,303 for zlib-rs. On OTLP logs it made
  991 against 552. Inflating is 4% of OTLP metrics' cost.

## Memory

One node took 1.5M series on schedule, with dashboards. Its table held 250 MB, or 165 B a series. The process missed the
target of 500 B:

| Run | Steady MiB | Peak MiB |
| --- | --- | --- |
| 256 MiB of cache, 32 cores | 1,650 | 3,260 |
| 128 MiB, 4 cores | 800 | 1,020 |
| 128 MiB, 32 cores, `MIMALLOC_ALLOW_THP=0` | 700 | 880 |
| 384 MiB, the same | 770 | 1,590 |

The high peaks came in the first seconds, when every series was new, the node stalled, and requests piled up. Some stalls
showed the kernel compacting memory to find huge pages. In the first run 1.1 GB of what stayed was huge pages. With
128 MiB of cache, dashboards missed it and took 250 ms or more, against 21 to 40 ms at the median in the other two runs.

## Reading a few series of many

One node took 1.5M series on schedule for 70 s, with 20 dashboard queries a second. `SampleTable::unflushed` was 39% of query
CPU: it read every unflushed row of a metric to find one service's, and held the table's lock for a whole family meanwhile.
Old and new builds, without LTO, ran side by side on a machine with one to two runnable threads a core.

| | Before | After |
| --- | --- | --- |
| Dashboard p50, ms, in two pairs of runs | 9.3, 10.1 | 7.8, 7.9 |
| Dashboard p99, ms | 74, 92 | 75, 131 |
| CPU of the query threads in those runs, s | 15.0, 17.2 | 12.6, 15.0 |
| Metric names with no selector, CPU ms | 458 | 159 |
| Label names with no selector | 499 | 140 |
| `count` of every series of the largest metric | 769 | 793 |

The old build was already under 20 ms here, so the 21 to 40 ms above was probably the busier machine. On the suite's 360,000
series, unpinned, with two rounds each:

| | CPU ms before | After | p50 ms before | After |
| --- | --- | --- | --- | --- |
| One metric of one service | 1.4, 1.7 | 1.5, 1.5 | 1.7, 1.8 | 1.9, 1.8 |
| `sum(rate)` of 1,000 series | 14, 13 | 12, 12 | 6.5, 5.9 | 5.1, 5.4 |
| `histogram_quantile` of 10,000 | 56, 55 | 53, 59 | 20, 20 | 14, 13 |
| `sum(rate)` of 100,000 | 350, 333 | 296, 289 | 39, 33 | 31, 32 |

VictoriaMetrics was not run again, nor was the small cache.

- **Streaks** of consecutive ordinals let a reader skip unflushed rows. Alone they gained almost nothing: the time moved to
  two cache misses for each picked row. Loading the picked rows' times in a loop of their own cut that function from 18% of
  the process to 6%. Where one series in eight or more is picked, a plain scan is used.
- **Blocks of labels** are searched for the rarest matcher's pairs before any row is scored.
- **Parts** are of equal size, from 64,000 samples. With 256,000, a shard of the quantile had one large part and a small one.
- **Look-ups** ask the writer for one sample of each family's newest series before asking for every series'. That first made
  them slower, because a block that straddled two slices was judged in the first, and so always left in doubt. With that
  fixed they took 114 CPU ms, and 724 with the new step turned off.
- **The lock** is offered to writes after every 65,536 signatures or rows, or eight times as many rows where streaks skip
  most. A reader whose rows were frozen or dropped meanwhile starts the family again. The tables predate this.
  One run with it had a dashboard p50 of 7.8 ms.
- **No cache of decoded plain blocks** was built. Decoding them is 13 to 17% of `sum(rate)` of 1,000 series, and a second
  copy would crowd a small cache.
