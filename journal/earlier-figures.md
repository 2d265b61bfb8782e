# The figures of 0.3.0 and 0.4.0

This is what the manual reported for those versions. All but one table is of 0.3.0. [Performance](../docs/performance.md) has today's.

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

