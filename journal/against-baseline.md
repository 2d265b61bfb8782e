# Against the baseline

The question was what the work since [the baseline](baseline.md) did to the main job, at half of Larkspur on one machine. It was
asked twice. The first time, CPU was up 21% and PUTs 12%. The second time, **CPU was down 25% and memory 22%, and PUTs were still
up 13%**. At the bill's prices these about cancel, so neither run shows a saving on the bill.
[The last section](#against-the-first-release) compares one node with the first release, signal by signal.

## Method

| | |
| --- | --- |
| Baseline | `7cc5bad0450b31e151f47e4e04c720d809b171a9`, tagged `baseline` |
| Later | `0f3caac2e052568398d3abb8c26e80c3754645f6` in the first comparison, and `b4a9916` in the second |
| Hardware | One virtual machine that ran nothing else: 32 AMD EPYC cores and 125 GiB, on a shared host |
| Cluster | 12 nodes with default settings, the store at 20 to 200 ms, and the generator, all on loopback |
| Load | 75 s: 9M series, 112.5M samples, 9.4M lines, about 15M spans, and 5 dashboard queries a second |
| Order | Baseline, later, three times over, each on an empty store. No warm-up, and no run left out. |

With the commits checked out side by side, the later one as `candidate`, in each:

```sh
cargo build --release -p treering
TMPDIR=/dev/shm BENCH=../candidate/target/release/treering ../candidate/scripts/steady \
  target/release/treering 29400 12 --scale 0.5 --duration 75s --settle 0s --repeats 3
```

The later binary sends and checks for both. The store keeps its objects in `/dev/shm`, since a baseline run leaves 14 GB.
A run took about 147 s in the first comparison and 100 s in the second, whose audit asks fewer, larger questions.

## The first comparison

### Every run

In all six, nothing was dropped, every audit was exact, and no query failed or was wrong.

| While sending | Baseline, runs 1, 2, 3 | Later, runs 1, 2, 3 | Ratio of medians |
| --- | --- | --- | --- |
| CPU of the nodes, s | 679.6, 558.3, 568.2 | 689.7, 668.3, 723.5 | 1.21 |
| Peak memory of the nodes, MiB | 17648, 15066, 14975 | 13478, 13330, 13467 | 0.89 |
| PUTs a second | 53.6, 54.9, 54.7 | 61.3, 61.1, 61.4 | 1.12 |
| GETs a second | 12.0, 12.0, 11.9 | 12.0, 12.0, 11.9 | 1.00 |
| Log in the bucket at the end, GB | 12.44, 12.47, 12.45 | 2.94, 2.94, 2.95 | 0.24 |
| Everything in the bucket at the end, GB | 13.73, 13.73, 13.75 | 3.81, 3.80, 3.81 | 0.28 |
| Samples: acknowledgment p50, ms | 349, 329, 329 | 303, 303, 303 | 0.92 |
| Samples: p99 | 5059, 457, 457 | 408, 409, 409 | 0.89 |
| Samples: slowest | 7574, 495, 481 | 524, 563, 485 | 1.06 |
| Lines: p50 | 348, 332, 333 | 303, 305, 305 | 0.92 |
| Lines: p99 | 3164, 460, 460 | 408, 408, 409 | 0.89 |
| Lines: slowest | 5333, 478, 471 | 471, 436, 433 | 0.91 |
| Spans: p50 | 351, 332, 332 | 307, 308, 308 | 0.93 |
| Spans: p99 | 3099, 460, 459 | 410, 411, 411 | 0.89 |
| Spans: slowest | 5091, 492, 475 | 419, 447, 433 | 0.88 |
| Retries, all of samples | 561, 0, 0 | 0, 0, 0 |  |
| Dashboards: p50, ms | 11.2, 7.5, 7.0 | 7.6, 7.3, 8.1 | 1.01 |
| Dashboards: p99 | 158, 58, 61 | 203, 64, 149 | 2.44 |
| Dashboards: slowest | 451, 142, 124 | 257, 164, 1083 | 1.81 |
| Dashboards asked, all right | 342, 356, 356 | 356, 356, 356 | 1.00 |

Each query of the suite is the middle of three different questions, on fresh data with the caches as they were found, so
small differences mean nothing.

| Query, p50 in ms | Baseline, runs 1, 2, 3 | Later, runs 1, 2, 3 | Ratio of medians |
| --- | --- | --- | --- |
| One metric of one service | 1.9, 2.0, 1.8 | 1.5, 1.5, 1.8 | 0.79 |
| `sum(rate)` of 1k series | 41.2, 35.6, 33.6 | 20.1, 22.4, 29.4 | 0.63 |
| `sum(rate)` of 100k series | 138.6, 329.0, 337.9 | 284.9, 290.8, 305.4 | 0.88 |
| `histogram_quantile` of 10k series | 67.1, 39.5, 39.7 | 56.4, 94.5, 96.1 | 2.38 |
| Metric label values | 6.8, 4.7, 5.6 | 5.6, 7.1, 7.2 | 1.27 |
| Series of one service | 2.2, 1.6, 1.9 | 1.8, 1.6, 1.8 | 0.95 |
| Rare token in one service | 2.8, 2.9, 3.1 | 4.8, 3.6, 4.5 | 1.55 |
| Rare token in all streams | 66.8, 48.9, 51.0 | 34.8, 38.4, 37.5 | 0.74 |
| Log search | 18.3, 13.4, 14.1 | 13.2, 14.1, 14.7 | 1.00 |
| Count of lines by service | 172.5, 161.4, 167.6 | 68.3, 73.7, 87.0 | 0.44 |
| Log label values | 94.8, 105.5, 103.7 | 20.6, 21.0, 20.4 | 0.20 |
| Trace by id, present | 3.5, 2.8, 3.5 | 2.5, 3.0, 1.3 | 0.71 |
| Trace by id, absent | 1.0, 1.2, 1.1 | 1.2, 1.1, 1.3 | 1.09 |
| Trace search | 22.8, 23.7, 31.1 | 9.4, 2.5, 8.9 | 0.38 |
| Trace tag values | 90.8, 74.6, 86.8 | 15.2, 15.3, 16.3 | 0.18 |
| Audit of samples | 13.1, 12.7, 12.8 | 8.9, 8.6, 8.8 | 0.69 |
| Audit of samples, p99 | 258, 228, 242 | 315, 303, 322 | 1.30 |
| Audit of lines | 12.4, 12.5, 13.3 | 9.4, 9.8, 10.1 | 0.78 |
| Audit of lines, p99 | 32, 28, 30 | 20, 27, 20 | 0.67 |
| Audit of spans | 4.7, 4.3, 4.5 | 3.3, 3.2, 3.5 | 0.73 |
| Audit of spans, slowest | 224, 247, 223 | 317, 357, 350 | 1.56 |

| Conditions | Baseline, runs 1, 2, 3 | Later, runs 1, 2, 3 | Ratio of medians |
| --- | --- | --- | --- |
| Spans sent, millions | 14.95, 15.06, 14.98 | 15.20, 15.20, 15.25 | 1.01 |
| Generator's `batch_p99_ms` | 130, 28, 32 | 28, 28, 31 | 0.88 |
| CPU of the whole machine and run, s | 1422, 1203, 1202 | 1301, 1270, 1352 | 1.08 |
| Time that the machine's cores waited for their host, s | 6.6, 2.0, 2.2 | 4.2, 2.2, 16.3 | 1.91 |

The span count differs a little from run to run; each run has its own start time. The later commit got 1.5% more.

The baseline's first run stalled: 561 requests were retried, with "did not acknowledge in 4.5s" as a reason, and its p99 of
5 s misses the 500 ms target. It was the first run on a fresh machine, and the generator was late too, so the machine may be
to blame. It is no evidence that the later commit stalls less. The later commit's third run waited longest for the host, and
has the highest CPU and the one dashboard over a second.

### What got worse

- **CPU, from 568 to 690 s**, or 7.6 to 9.2 cores. Each later run took at least 17% more than the baseline's two calm ones.
  Parts and log records are now compressed, which costs CPU and on loopback saves almost none. That is the likely cause, but
  no run had compression off, so its share is not known.
- **PUTs, from 54.7 to 61.3 a second.** The log interval's default went from 250 to 200 ms ([why](log-interval.md)).
- **`histogram_quantile` of 10k series, from 40 to 95 ms**, with overlapping ranges. Since [traced and mended](queries-across-a-cutover.md).
- **The audit's slowest queries**, by 30% for samples and 56% for spans, and **a rare token in one service**, from 2.9 to
  4.5 ms. These ranges do not overlap. Not explained.
- **Dashboards' p99, from 61 to 149 ms.** It is the fourth slowest of 356, and the ranges overlap widely.

At the bill's prices, doubling the extra CPU for full Larkspur gives about $80 a month, and the extra PUTs about $85. The
lower memory gives back about $10.

### What got better

- **Acknowledgment p99, from 460 to 410 ms**, which is just the 50 ms taken off the log interval. p50 fell by 25 ms.
- **The log is 4.2 times smaller**, and so is what writers upload for it.
- **Peak memory is 11% lower.**
- Log label values and trace tag values are 5 times as fast, trace search 2.7 times, the count of lines 2.3 times,
  `sum(rate)` of 1k series 1.6 times, and a rare token in all streams 1.4 times. None of these ranges overlap.

### What this does not show

Nothing settles in 75 s: the bucket is mostly log, so these are not stored bytes per record, and the CPU includes the
registration of every series but little compaction. Loopback has no limit on bandwidth, which is what compression is for.
There is no incident, no fault and no cold read.

## The second comparison

It had a fresh machine of the same kind, on which the baseline took 693 s of CPU where it had taken 568. So figures compare within
one comparison only. In all six runs, nothing was dropped, every audit was exact, and no query failed or was wrong.

| While sending | Baseline, runs 1, 2, 3 | Later, runs 1, 2, 3 | Ratio of medians |
| --- | --- | --- | --- |
| CPU of the nodes, s | 727.8, 642.2, 693.4 | 516.6, 520.1, 415.4 | 0.75 |
| Peak memory of the nodes, MiB | 17139, 14749, 14746 | 11556, 12016, 11533 | 0.78 |
| PUTs a second | 53.8, 56.1, 55.9 | 63.3, 63.4, 63.2 | 1.13 |
| GETs a second | 11.9, 12.0, 11.9 | 12.1, 11.9, 11.9 | 1.00 |
| Log in the bucket at the end, GB | 12.35, 12.45, 12.40 | 2.48, 2.33, 2.76 | 0.20 |
| Everything in the bucket at the end, GB | 13.51, 13.75, 13.62 | 3.46, 3.41, 3.70 | 0.25 |
| All writes: acknowledgment p50, ms | 350, 332, 334 | 315, 316, 310 | 0.94 |
| All writes: p99 | 3940, 460, 461 | 426, 426, 419 | 0.92 |
| All writes: slowest | 7050, 510, 518 | 601, 609, 598 | 1.16 |
| Retries, all of samples | 290, 0, 0 | 0, 0, 0 |  |
| Dashboards: p50, ms | 13.3, 8.3, 9.2 | 10.3, 9.9, 6.8 | 1.08 |
| Dashboards: p99 | 268, 70, 88 | 43, 46, 40 | 0.48 |
| Dashboards: slowest | 690, 144, 158 | 93, 92, 77 | 0.58 |
| Dashboards asked, all right | 344, 357, 357 | 356, 356, 356 | 1.00 |

| Query, p50 in ms | Baseline, runs 1, 2, 3 | Later, runs 1, 2, 3 | Ratio of medians |
| --- | --- | --- | --- |
| One metric of one service | 3.1, 2.2, 2.8 | 2.9, 3.4, 2.2 | 1.05 |
| `sum(rate)` of 1k series | 57.5, 28.5, 44.5 | 11.2, 8.7, 6.6 | 0.20 |
| `sum(rate)` of 100k series | 400.0, 466.0, 452.0 | 107.0, 84.8, 63.5 | 0.19 |
| `histogram_quantile` of 10k series | 139.0, 139.0, 86.9 | 28.9, 32.3, 17.8 | 0.21 |
| Metric label values | 7.2, 7.6, 8.2 | 9.6, 15.1, 8.2 | 1.27 |
| Series of one service | 1.9, 3.0, 2.5 | 2.5, 3.7, 1.7 | 0.98 |
| Rare token in one service | 4.2, 3.5, 3.3 | 5.4, 6.8, 2.2 | 1.56 |
| Rare token in all streams | 54.9, 60.3, 55.2 | 49.2, 69.6, 40.0 | 0.89 |
| Log search | 17.4, 15.3, 15.4 | 12.5, 24.8, 11.4 | 0.81 |
| Count of lines by service | 206.0, 214.0, 195.0 | 125.0, 179.0, 69.5 | 0.61 |
| Log label values | 109.0, 145.0, 114.0 | 31.8, 31.7, 26.5 | 0.28 |
| Trace by id, present | 3.2, 5.8, 4.5 | 2.4, 6.4, 3.5 | 0.80 |
| Trace by id, absent | 1.3, 2.2, 1.3 | 1.8, 2.0, 0.9 | 1.35 |
| Trace search | 122.0, 40.2, 28.4 | 4.0, 3.9, 3.9 | 0.10 |
| Trace tag values | 267.0, 112.0, 119.0 | 24.5, 21.5, 23.0 | 0.19 |
| Audit of samples | 761, 446, 577 | 323, 335, 284 | 0.56 |
| Audit of lines | 24.0, 19.4, 18.1 | 24.8, 24.5, 17.7 | 1.26 |
| Audit of spans | 58.9, 78.3, 76.1 | 36.7, 45.2, 27.3 | 0.48 |
| Audit of spans, slowest | 291, 310, 291 | 423, 396, 332 | 1.36 |

| Conditions | Baseline, runs 1, 2, 3 | Later, runs 1, 2, 3 | Ratio of medians |
| --- | --- | --- | --- |
| Spans sent, millions | 14.68, 14.99, 14.85 | 15.02, 15.17, 14.96 | 1.01 |
| CPU of the whole machine and run, s | 1140, 1017, 1091 | 839, 838, 683 | 0.77 |
| Time that the machine's cores waited for their host, s | 4.6, 5.3, 15.7 | 10.8, 10.3, 0.6 | 1.94 |

The baseline's first run stalled again, and again it was the first run on a fresh machine. The later commit's third run hardly
waited for the host and is its fastest by a fifth, which shows how much the host matters. Its slowest run still took 19% less CPU
than the baseline's fastest.

Worse than the baseline:

- **PUTs, from 55.9 to 63.3 a second.** The log interval is still the shorter one.
- **The slowest acknowledgment, about 600 ms** against 510 to 520 in the baseline's calm runs. Not explained.
- **The audit's slowest query of spans, by 36%**, with ranges that do not overlap, as in the first comparison. Not explained.
- **A rare token in one service, from 3.5 to 5.4 ms**, as in the first comparison. Here the ranges overlap.
- Metric label values, an absent trace id, the audit of lines, dashboards' p50 and one metric of one service have medians 5 to 35%
  higher, with overlapping ranges.

Better, with ranges that do not overlap: CPU, memory, acknowledgment p50 and p99, the log's size, dashboards' p99, both `sum(rate)`
queries, `histogram_quantile`, trace search, the count of lines, log label values, trace tag values, and the median audit query of
samples and spans.

Scaled to Larkspur, the benchmark prices CPU at $344 a month against $464, memory at $74 against $95, and requests at $1,673 against
$1,487. That is $2,091 against $2,046, before storage. Requests weigh double there, since it scales them with the load. If they
follow the 12 writers, as the log's do, the sum is about $1,255 against $1,300. The first comparison's limits hold here too.

## Against the first release

One run had shown [12% more CPU on samples](resident-memory.md) than the first release, `1f2196f`. The suspects were the label
filters, zstd in place of LZ4, the allocator, and gzip without SIMD. The likely cause is how the two binaries were
compiled: development builds had link-time optimization off, and the release has it on.

Three nodes ran at once on the same 8 cores, each with 1.5M series and 250,000 samples a second for 14 minutes
(`--scale 0.0833 --duration 840s --signals metrics`). "Later" has the node code of `b4a9916`.

| Build | CPU, s | Peak MiB |
| --- | --- | --- |
| The release | 227 | 1,904 |
| Later, built as a release is | 209 | 1,608 |
| Later, with `CARGO_PROFILE_RELEASE_LTO=off` | 236 | 1,623 |

That is one run of each. In three flat-out runs, the build without it took 41.4, 42.7 and 44.7 s against 36.9, 37.6 and 39.8: 13 to 14%
more both ways. Against the release it is only 4 to 6% worse here, not 12%, so that first run was not reproduced in full. Nothing was
changed in the product. The lesson is to compare only binaries that were built alike.

Then each signal ran alone, three times in turn on the release and the later commit, with one binary sending and checking for all:

```sh
BENCH=LATER taskset -c 16-23 scripts/steady TREERING PORT 1 \
  --scale 0.02 --duration 720s --flat-out --signals ONE --settle 8m --repeats 3
```

The Victoria servers of [the performance page](earlier-figures.md#beside-the-peers) got the same load on the same 8 cores
afterwards. The machine had other work, at a load average of 7 to 49 on 32 cores, highest during Victoria's third runs. Treering's runs
started 20 s apart, so their sending overlapped a little and their settling a lot. CPU includes the flush and compaction.

| Thousand records a CPU-second | Release, runs 1, 2, 3 | Later | Victoria | Later over release | Later over Victoria |
| --- | --- | --- | --- | --- | --- |
| Samples | 1158, 1222, 1166 | 1254, 1244, 1315 | 373, 365, 318 | 1.08 | 3.4 |
| Lines | 166, 163, 145 | 195, 180, 171 | 71, 62, 54 | 1.10 | 2.9 |
| Spans | 203, 213, 210 | 235, 214, 229 | 28, 26, 25 | 1.09 | 8.8 |

Flat out, a node pushes back with 503s, and the generator retries. Both commits did so in every run of spans, and the release in two
of samples. **On lines only the later commit did**, in two runs of three, with 879 and 2,676 retries for "flushes of logs are behind".
Its third run took 8.7 s to send, against 6.6 for the release. Other work on the machine rose at that time; the cause was not traced.

An earlier set had `--in-flight 16`, with Victoria's runs in between Treering's. The store's latency then sets Treering's pace, so that
samples take 315 s to send, not 30, and nothing is retried:

| Thousand records a CPU-second | Release, runs 1, 2, 3 | Later | Victoria | Later over release | Later over Victoria |
| --- | --- | --- | --- | --- | --- |
| Samples | 1105, 1071, 1045 | 1170, 1149, 1087 | 339, 363, 329 | 1.07 | 3.4 |
| Lines | 143, 138, 136 | 151, 147, 144 | 63, 57, 62 | 1.06 | 2.4 |
| Spans | 193, 196, 198 | 203, 203, 206 | 27, 25, 28 | 1.03 | 7.6 |

In every run of both sets, nothing was dropped and the audit was exact. The later commit's median is ahead on every signal, though
some ranges touch. Stored bytes a record are unchanged: 0.9, 24.3 and 23.5, against Victoria's 3.1, 54.2 and 80.8.

## Against the second release

The method is the first section's, with `7779736` as the earlier commit and `744f84c` as the later, which has the governor, waiting writes
and bounded reads of hot names. The question was whether those cost the main job anything. They did not. Every audit was exact, with no retry.

| | 0.2.0, runs 1, 2, 3 | Later | Ratio of medians |
| --- | --- | --- | --- |
| CPU of the nodes, s | 496, 478, 490 | 461, 465, 494 | 0.95 |
| Peak memory, MiB | 11525, 11633, 11677 | 11718, 11276, 11778 | 1.01 |
| PUTs a second | 63.2, 63.2, 63.3 | 63.3, 63.2, 63.2 | 1.00 |
| Acknowledgment p50, ms | 319, 312, 314 | 310, 311, 311 | 0.99 |
| Acknowledgment p99 | 494, 418, 429 | 416, 421, 415 | 0.97 |
| Dashboards p50, ms | 8.7, 10.1, 9.0 | 7.6, 7.1, 8.5 | 0.84 |
| Dashboards p99 | 70, 48, 69 | 33, 42, 44 | 0.62 |

Then one node on 8 cores took each signal flat out (`--scale 0.02 --duration 720s --flat-out --settle 0s`, so without the last flush and
compaction), on the product code of `5cc5343`. Beside them, two nodes of 1 GiB on two cores met `storm.py --queriers 66 --kinds 11`.

| | 0.2.0, runs 1, 2, 3 | Later | Ratio of medians |
| --- | --- | --- | --- |
| Thousand samples a CPU-second | 904, 927, 920 | 1029, 883, 898 | 0.98 |
| Thousand lines | 152, 160, 159 | 173, 160, 160 | 1.01 |
| Thousand spans | 199, 221, 217 | 233, 215, 211 | 0.99 |
| Retries of lines and spans | 5638, 4514, 5127 | 368, 372, 338 | 0.07 |
| Dashboards that failed in the storm, of about 282 | 18, 22, 23 | 0, 0, 0 | |
| Their p99, s | 21, 23, 21 | 8.8, 11, 8.1 | 0.42 |
| The nodes' peak MiB | 699, 700, 735 | 700, 746, 714 | 1.02 |

## Mimir, Loki and Tempo

Version 0.1.0, one run each. A peer ran as one process on an 8-core machine, and then one Treering node on the same machine:
`--scale 0.02 --duration 720s --flat-out --signals ONE`. The peers write to local disk.

| Peer | Records a CPU-second: Treering, peer | | Stored bytes a record, with indexes | |
| --- | --- | --- | --- | --- |
| VictoriaMetrics 1.150 | 898k, 247k | 3.6x | 0.87, 2.96 | 0.29x |
| Mimir 3.2 | 740k, 55k | 13x | 0.87, 4.68 | 0.19x |
| VictoriaLogs of July 2025 | 155k, 60k | 2.6x | 24.3, 53.8 | 0.45x |
| Loki of August 2026 | 202k, 56k | 3.6x | 24.3, 53.0 | 0.46x |
| VictoriaTraces of July 2025 | 203k, 22k | 9.1x | 23.5, 80.7 | 0.29x |
| Tempo 3.0, still compacting | 165k, 9.9k | 17x | 23.5, 147 | 0.16x |

Scaled to Larkspur with one copy of the data, and the smallest size that each reached in any run (Mimir 3.59 bytes, Tempo 110), CPU and
storage alone come to $6,540 a month for Mimir, Loki and Tempo (99 cores, 176 TB), and $12,180 for the Victoria servers (34 cores, 142 TB of disk).

## What the fixes of 0.5.0 cost the main job

`df938de` and `323d125` took turns on an idle machine of 32 cores, with `df938de`'s generator: 12 nodes, half of Larkspur with its queries, and 75 s that include the cold start. Every run passed its audit, and no query failed or was wrong.

```sh
TMPDIR=/dev/shm BENCH=OLD scripts/steady BINARY 29400 12 --scale 0.5 --duration 75s --settle 0s --steps send,audit
```

| | `df938de` | `323d125` |
| --- | --- | --- |
| The machine's CPU, with the generator and the store, s | 1,142, 1,101, 1,061 | 1,105, 1,054, 1,153 |
| Acknowledgment p50, ms | 350, 350, 353 | 346, 351, 344 |
| Acknowledgment p99, ms | 2,270, 576, 603 | 1,140, 603, 1,180 |
| Query p99, ms | 273, 282, 263 | 265, 260, 295 |
| Longest query, ms | 2,790, 2,810, 2,580 | 733, 695, 589 |

The CPU is level within its spread. No run is inside the gate for acknowledgments. The longest query fell by about the 2.65 s of the grant wait, which is the likely cause. This load has no rules in the ruler, HA pairs or OTLP metrics, so it does not show what those now cost.
