# The figures of earlier releases

This is what the manual reported for earlier versions. A table is of 0.3.0 unless it names another. [Performance](../docs/performance.md) has today's.

## Sizing

A twelfth of Larkspur is one writer's share: **1.5M series, 440 GB of lines and 1,200 GB of spans a day**, before compression, with 17
queries a second. It uses 1.5 cores and up to 4.3 GiB. The rest of a writer is for a cold start, and for a surge until more have joined.

| Series | Lines, spans: GB a day | Writers | Each | Stored in 30 days | Requests a month |
| --- | --- | --- | --- | --- | --- |
| 180,000 | 52, 140 | 2 | 1 core, 2 GiB | 0.6 TB | $100 |
| 1.8M | 520, 1,400 | 2 | 4 cores, 8 GiB | 6 TB | $100 |
| 18M, with no surge | 5,200, 14,000 | 12 | 4 cores, 8 GiB | 60 TB | $1,700 |
| 18M, with [the incident](#the-incident) | The same | 12, and 36 added | At least 6 cores, 8 GiB, 1 Gbit/s | The same | $7 more for each hour of surge |

The last row is the least that has ridden the incident, in one run of three. The first two are scaled from the others. Requests follow writers and not load, so a small cluster can cut them with a longer
`--log-interval`.

Larkspur sends 125 MB/s between nodes, which over three zones costs more than the rest of the bill. [placement.md](../docs/internals/placement.md) has the choices.

## Method

All figures are from [`treering bench`](../docs/benchmark.md) on generated data, with answers checked and the store answering in 20 to 200 ms.
The machines are AMD EPYC virtual machines, at least 2 ms apart. Each can send about 110 MB/s, through a tunnel that takes about a
quarter of its CPU. Fresh memory costs them 4 s a GB, and other guests take up to 40% of their CPU, so compare within a row.

## 0.4.0 against 0.3.0

Four nodes and a store shared one otherwise idle AMD EPYC machine of 32 cores, and took a fifth of Larkspur. The versions ran alternately,
three times each, and every audit was exact. 0.4.0 is `cf1c75b`, or the earlier commit that a row names. The changelog lists [each fix's cost](../CHANGELOG.md#what-the-fixes-cost).

```sh
TREERING_MEMORY=8GiB TREERING_CORES=6 scripts/steady BINARY 9400 4 --scale 0.2 --duration 75s --steps send,audit
```

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| CPU, s | 211, 198, 217 | 216, 231, 215 |
| Peak memory, MiB | 5,974, 6,043, 6,122 | 6,069, 6,300, 6,299 |
| Acknowledgment p50, ms (`86a18a1`) | 327, 332, 330 | 333, 331, 330 |
| Acknowledgment p99, ms (`86a18a1`) | 477, 479, 481 | 488, 487, 477 |
| The panel "requests by code", p50, ms | 8.4, 8.3, 8.7 | **118, 123, 117** |
| Its p99, ms | 24, 29, 29 | **223, 227, 221** |
| A trace by id, p99, ms | 2,290, 1,150, 1,650 | 1,160, 2,430, 2,600 |
| GETs a second | 6.8, 6.3, 6.3 | **45.6, 44.0, 44.6** |
| PUTs a second | 18.7, 18.7, 18.7 | 21.7, 21.7, 21.4 |

## Larkspur's bill

Twelve writers, each on a machine of 4 cores with `--memory 8GiB`, took Larkspur for five minutes, once. Use is of seconds 30 to 290, which
leaves out the cold start, when senders were 18 s behind. Storage is what the bucket held once compaction and deletion had ended.

| | Use | A month |
| --- | --- | --- |
| CPU, with flushes, compactions and queries | 18.1 cores | $452 |
| Memory, at its peak | 44 GiB | $144 |
| Requests | 89 PUTs or LISTs and 550 GETs a second | $1,726 |
| Storage | 60.5 TB | $1,393 |
| **By use** | | **$3,715** |
| As provisioned | 48 cores, 96 GiB | $4,633 |

Mimir, Loki and Tempo come to [$6,540](against-baseline.md#mimir-loki-and-tempo) for CPU and storage alone, with no queries.
Acknowledgments took 363 ms at p50 and 697 ms at p99, and dashboards 1.1 s at p99. Of 51,766 dashboards, 74 failed. In the last
seconds the test store's memory filled, and writes waited two minutes for it. The audit found each of 1.09 billion records once.

## The incident

Queries rise fivefold at 60 s, and the load and its series triple over two minutes. At 70 s, 36 writers join the 12. One is killed at
190 s, and another is paused for 40 s at 205 s. The load falls from 250 s, and the 36 are stopped at 280 s. Each writer has its own machine
of 6 cores and `--memory 8GiB`, and is also a gateway and a querier. Eight machines generate the load, and eight are the store.
`scripts/incident` runs the like on one machine.

The targets are an acknowledgment p99 of 500 ms, a dashboard p99 of 1 s, and no failed query. No run has met them.

On 0.4.0, one run of 600 s with an outside generator, writers of 4 cores and 12 GiB, and 16 machines for the store acknowledged 5.12 billion records, of which none was lost, doubled or wrong.
The acknowledgment p99 was 13.9 s, and 88,659 of 511,000 queries failed. The runs below are older, and their seven causes of collapse have [been fixed](bugs/incident-collapse.md).

| Seed | Outcome | Dashboards failed | Audit |
| --- | --- | --- | --- |
| 11 | Ridden | 279 of 215,579 | Each of 2.23 billion records once |
| 12 | Collapsed when a new epoch began at the peak. Senders gave records up after two minutes | 37% | Not judged |
| 13 | Stalled behind one slow writer, and collapsed when a new epoch began | Not counted | Not judged |

In both collapses one writer had 40 to 60% of its CPU taken by other guests, and after the cutover the log's PUTs timed out. With seed 12,
10,000 GETs a second had filled the store's links. With seed 13, one store machine stayed swamped with connections after the load fell. The plot and the phases are of seed 11.

![Load, writers, latency and use through the incident](../docs/images/incident.png)

| Phase | Seconds | Acknowledgment p50, p99 | Dashboard p99 | Failed | Cores |
| --- | --- | --- | --- | --- | --- |
| The cold start, with 18M new series | 0 to 20 | 1.7 s, 8.9 s | 439 ms | 0 | 24 |
| Before | 20 to 60 | 383 ms, 525 ms | 84 ms | 0 | 15 |
| The ramp | 60 to 180 | 380 ms, 1.25 s | 1.65 s | 248 | 66 |
| The kill and the pause | 180 to 215 | 380 ms, 3.9 s | 3.1 s | 27 | 84 |
| The peak | 215 to 250 | 387 ms, 626 ms | 1.2 s | 4 | 82 |
| The load falls | 250 to 280 | 379 ms, 521 ms | 355 ms | 0 | 38 |
| The added writers leave | 280 to 330 | 448 ms, 4.4 s | 2.8 s | 0 | 35 |

All 48 were writing within 11 s of joining, and no write waited over 4.4 s for the kill or the pause. Two thirds of the answers could be
checked, and were right. In any phase, the busiest generator used at most 54% of its cores and 77 MB/s, and the busiest store 12% and 64 MB/s.

**Writers of 3 cores do not ride it.** In both runs the cold start put senders about 30 s behind. They caught up, but from the surge on,
busy writers took up to 20 s to open a range, and nearly no write was acknowledged until the run was stopped, over two minutes later.
[The journal](incident-with-queries.md) has every run and the bottlenecks.

### On one machine

```sh
python3 scripts/narrow_incident.py target/release/treering /var/tmp/incident --seed 1
```

This takes about 7 minutes on 8 cores. It sends 2% of the load, and all nodes share a link to the store of 7 MB/s each way, which the surge fills. The surge begins
at 50 s, and 36 writers join the 12 at 60 s. An epoch begins at about 160 s. One writer is killed at 170 s, and another is paused from 175 to 215 s. The surge is over at 235 s.

| Seed | Senders had caught up after | Their backlog needed | Audit | Wrong answers |
| --- | --- | --- | --- | --- |
| 1 | 154 s | 137 s | Exact | 0 |
| 2 | 111 s | 110 s | Exact | 0 |
| 3 | 136 s | 116 s | Exact | 0 |

Meanwhile most writes needed retries, and 10 to 18% of the queries failed. 0.3.0 stops acknowledging as the writers join, and does not recover.
Confined to two cores, today's nodes do not recover either. [The journal](narrow-incident.md) has every run.


## The incident at 654aba9e

Queries rise fivefold at 150 s, and writes triple over two minutes. At 160 s, 36 writers join the 12, and an epoch of 96 ranges begins about a minute later.
Three writers, drawn by the seed, then fail in turn. The slow one gets a third of its time, and the store answers it 300 ms later.

Each writer has its own AMD EPYC virtual machine of 4 cores, with `--memory 12GiB`. Sixteen machines are the store, and eight send the load. They are 2 ms apart. Their network takes about 0.7 cores
of each, other guests at times take over one, and processors vary. The build has no link-time optimization. Each generator runs this:

```sh
treering bench --url $NODES --store-url $STORES --scale 1 --seed 105 --steps send,audit --start $START \
  --duration 600s --incident 150s --calm-at 530s --part $I/8 --meet $FIRST_GENERATOR --record part-$I.jsonl
```

In one run, the audit found **each of 4.6 billion records exactly once.** None of the 173,345 answers that could be checked was wrong. But 36% of the queries failed.

| Phase | Seconds | Acknowledgment p50, p99, ms | Longest, s | Query p50, p99, ms | Failed queries | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| Cold start, with 18M new series | 0 to 30 | 623, 10,200 | 17.2 | 133, 248 | 0 | 23 |
| Steady | 30 to 150 | 348, 593 | 0.9 | 134, 240 | 0 | 17 |
| Ramp, joins and cutover | 150 to 270 | 380, 1,540 | 5.4 | 588, 7,800 | 34,334 | 76 |
| Peak | 270 to 320 | 385, 644 | 3.7 | 1,020, 3,290 | 17,002 | 91 |
| A writer is slow for 45 s | 320 to 375 | 404, 1,360 | 9.0 | 1,680, 5,060 | 31,408 | 97 |
| One is killed | 415 to 450 | 406, 1,010 | 2.0 | 1,460, 6,820 | 14,994 | 93 |
| One is paused for 40 s | 478 to 530 | 395, 795 | 4.6 | 1,680, 7,790 | 26,313 | 97 |
| The load falls | 530 to 560 | 347, 452 | 0.6 | 140, 1,820 | 35 | 59 |
| The added writers leave | 560 to 600 | 384, 604 | 0.8 | 680, 5,460 | 1,250 | 33 |
| **All after the cold start** | 30 to 600 | **386, 1,030** | 9.0 | **1,090, 6,850** | **153,190** | 68 |

Queries get 503 until the added writers have taken work, and again from the cutover until the load falls. The owners of the most queried metrics are then short of cores.
[The journal](incident-at-full-size.md) has every run, including the previous release's.

## Failover on one machine at 654aba9e

`scripts/failover` strikes one node after another at the peak, on 12 nodes of one core with a sixteenth of the load. These are the longest requests through the other nodes.
No query failed. Queries are of one run. Writes are of [several runs](warm-standbys.md) of slightly earlier builds, in which half of the writers were only standbys.

| Fault | Write, s | Query, s |
| --- | --- | --- |
| A writer is killed | 0.65 to 0.77 | 0.74 |
| A writer is paused | 0.69 to 1.22 | 0.88 |
| The coordinator is killed | 0.66 to 0.86 | 0.89 |
| The coordinator is paused | 0.91 to 1.23 | **4.05** |

## The bill at 654aba9e

Use is that of the steady phase of [an earlier incident](#the-incident-at-654aba9e), which misses the goal for acknowledgments and is too short to include later compactions. Storage is calculated from the size of compacted
files in [smaller runs](bytes-and-entropy.md): 0.77 bytes a sample, 23.2 a line and 25.1 a span. At the size of this run's own files, which were mostly not yet compacted, it would be $2,241.

| | Use | A month |
| --- | --- | --- |
| CPU | 16.8 cores | $421 |
| Memory, at its peak | 42 GiB | $140 |
| Requests | 100 PUTs or LISTs and 144 GETs a second | $1,444 |
| Storage, calculated | 47 TB | $1,080 |
| **By use** | | **About $3,100** |
| As provisioned | 48 cores, 144 GiB | About $4,200 |

About 25 of those 100 requests are LISTs, each of which is counted on all 16 test stores. One bucket would see a sixteenth of them.

## The write path, by commit

Three commits took turns on an otherwise idle AMD EPYC machine of 32 cores, three times each, with 12 nodes and half of Larkspur. Every audit was exact.
Only `654aba9e` has standbys, which hold a second copy of unflushed records and fetch the log.

```sh
BENCH=NEWEST scripts/steady BINARY 9400 12 --scale 0.5 --duration 75s --settle 0s --dashboards 0 --steps send,audit --phase calm=30s..75s
```

| | `7cc5bad` | `df938de` | `654aba9e` |
| --- | --- | --- | --- |
| CPU, s | 600, 616, 618 | 709, 758, 556 | 666, 748, 734 |
| Peak memory, GiB | 14.0, 13.2, 13.2 | 15.7, 15.7, 10.8 | **24.7, 24.8, 24.0** |
| PUTs a second | 55, 56, 56 | 81, 81, 60 | 75, 75, 75 |
| GETs a second | 12, 12, 12 | 15, 15, 13 | **81, 81, 81** |
| Acknowledgment p99, ms | 1,190, 459, 459 | 1,460, 2,730, 3,240 | 523, 750, 635 |
| The same after the cold start | 461, 461, 460 | 519, 553, 472 | 416, 425, 423 |

## Beside the peers

These two tables predate standbys, and the GET of the map that every query now waits for, which adds the store's latency.
A [later race](scans-beside-victoria.md) of 15 queries of compacted lines and spans took under half of Victoria's CPU on each. Victoria won on whole-word numbers and on uncompacted spans.

A Victoria server, built from source, and one Treering node took turns on an 8-core machine, with the generator beside them:
`--scale 0.02 --duration 720s --flat-out --signals ONE --repeats 10 --caches warm`. That is 43M samples in 360,000 series, 3.6M lines or 5.8M
spans. CPU includes the final flush and compaction. Victoria writes to local disk and waits for no bucket. Each figure is the median of three runs.

| Treering, Victoria | Records a CPU-second | | Peak MiB | |
| --- | --- | --- | --- | --- |
| Samples | 1,213k, 216k | 5.6x | 593, 1,885 | 0.31x |
| Lines | 145k, 44k | 3.3x | 630, 707 | 0.89x |
| Spans | 151k, 17k | 9.0x | 1,329, 1,364 | 0.97x |

| Warm query, with result caches off | Treering, ms | Victoria, ms | Twice as fast |
| --- | --- | --- | --- |
| `sum(rate)` of 100k series | 37 | 414 | yes |
| `histogram_quantile` of 10k series | 7.6 | 42 | yes |
| `sum(rate)` of 1k series | 3.8 | 6.9 | no |
| One metric of one service | 1.9 | 1.3 | no |
| Metric label values | 2.5 | 0.8 | no |
| Series of one service | 1.5 | 0.7 | no |
| Log search | 12 | 22 | no |
| Count of lines by service | 6.7 | 7.9 | no |
| A rare token in all streams | 3.3 | 4.6 | no |
| A rare token in one service | 2.2 | 1.8 | no |
| Log label values | 1.4 | 13 | yes |
| Trace search | 5.4 | 52 | yes |
| Trace by id | 10 | 13 | no |
| An absent trace id | 0.7 | 410 | yes |
| Services with spans in a range that cuts through files | 301 | 6.7, with no range | no |

The generated data's small vocabulary suits Treering's templates. [The journal](incident-with-queries.md#against-the-release)
has each run, and [an earlier comparison](against-baseline.md#mimir-loki-and-tempo) has Mimir, Loki and Tempo.

## 0.6.0 beside the release before

`a3b33d0d` and `edfabaa5`, which is 0.6.0 before its last fixes, took turns at `SHORT=1 scripts/incident` on an idle AMD EPYC machine of 32 cores. That is an eighth of Larkspur on 6 to 24 writers of one core. Every audit was exact, and no query failed.

| Three runs each | `a3b33d0d` | `edfabaa5` |
| --- | --- | --- |
| Acknowledgment p99, ms | 604, 619, 572 | 647, 629, 561 |
| Query p99, ms | 448, 711, 645 | 399, 623, 756 |
| CPU, s | 1,352, 1,549, 1,517 | 1,306, 1,270, 1,328 |
| Peak memory, GiB | 25.7, 26.5, 25.2 | 27.9, 27.1, 27.9 |
| PUTs a second | 126, 127, 127 | **204, 206, 208** |
| GETs a second | 448, 506, 488 | 604, 613, 557 |

While the load fell, the query p99 was 1.3 to 2.0 s, where it had been 0.2. [The journal](final-against-releases.md) has the method, and `7cc5bad`, which did not finish.
