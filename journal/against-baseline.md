# Against the baseline

The question was what the work since [the baseline](baseline.md) did to the main job. At half of Larkspur on one machine,
acknowledgments are sooner, memory is lower and most searches are faster. **CPU is up 21% and PUTs are up 12%**, so this run
shows no saving on the bill.

## Method

| | |
| --- | --- |
| Baseline | `7cc5bad0450b31e151f47e4e04c720d809b171a9`, tagged `baseline` |
| Later | `0f3caac2e052568398d3abb8c26e80c3754645f6` |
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
A run takes about 147 s.

## Every run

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

## What got worse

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

## What got better

- **Acknowledgment p99, from 460 to 410 ms**, which is just the 50 ms taken off the log interval. p50 fell by 25 ms.
- **The log is 4.2 times smaller**, and so is what writers upload for it.
- **Peak memory is 11% lower.**
- Log label values and trace tag values are 5 times as fast, trace search 2.7 times, the count of lines 2.3 times,
  `sum(rate)` of 1k series 1.6 times, and a rare token in all streams 1.4 times. None of these ranges overlap.

## What this does not show

Nothing settles in 75 s: the bucket is mostly log, so these are not stored bytes per record, and the CPU includes the
registration of every series but little compaction. Loopback has no limit on bandwidth, which is what compression is for.
There is no incident, no fault and no cold read.
