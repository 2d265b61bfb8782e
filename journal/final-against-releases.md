# 0.6.0 against earlier releases

Is `edfabaa5` (0.6.0) better than `a3b33d0d` (0.5.0) and `7cc5bad` (0.1.0) on one machine, and does it open old buckets?

Against `a3b33d0d`, by medians, it takes 14% less CPU and acknowledges 15 ms sooner. It takes **62% more PUTs, 24% more GETs and 8% more memory**. The ranges of these five do not overlap.
The p99 of writes and of queries shows no difference, and neither version keeps the 500 ms limit on writes. `7cc5bad` did not finish. Every upgrade trial passed.

Later fixes, such as the order of waiting queries in `5d3cbce2`, were not measured.

## The incident

The three took turns, three times each and with no warm-up, on an otherwise idle AMD EPYC virtual machine of 32 cores and 128 GiB. Rust 1.95.0 built each with `cargo build --release --locked -p treering`.
The script and the generator were always those of `edfabaa5`:

```sh
SHORT=1 BENCH=NEWEST timeout -k 3 300 scripts/incident BINARY NEW_DIR 9400
```

Six writers of one core grow to 24, and take an eighth of Larkspur: 185M records in 182 s. The store answers in 20 to 200 ms. Each cell has every run, in order.

| | `7cc5bad` | `a3b33d0d` | `edfabaa5` |
| --- | --- | --- | --- |
| Audit | Never reached | Exact in all | Exact in all |
| Acknowledgment p50, ms | | 303, 305, 306 | 290, 290, 291 |
| Acknowledgment p99, ms | | 604, 619, 572 | 647, 629, 561 |
| Slowest acknowledgment, ms | | 3,010, 3,030, 2,830 | 2,640, 2,810, 849 |
| Query p50, ms | | 128, 133, 133 | 130, 132, 130 |
| Query p99, ms | | 448, 711, 645 | 399, 623, 756 |
| Failed queries, wrong answers | | None | None |
| CPU, s | 1,513, 1,525, 1,670 | 1,352, 1,549, 1,517 | 1,306, 1,270, 1,328 |
| Peak memory, GiB | 31.3, 34.4, 34.0 | 25.7, 26.5, 25.2 | **27.9, 27.1, 27.9** |
| PUTs a second | | 126, 127, 127 | **204, 206, 208** |
| GETs a second | | 448, 506, 488 | **604, 613, 557** |
| The store was a limit | | No, yes, yes | No, no, yes |
| CPU stolen by the host, s | 20, 6, 48 | 0, 7, 1 | 4, 26, 4 |
| Second of the cutover | 128, 143, 141 | 50, 48, 46 | 44, 42, 39 |

About two thirds of each run's 18,000 answers could be checked. The generator was no limit in any finished run.

`7cc5bad` finished a trial at a scale of 0.001 with an exact audit. At this scale it was 174, 168 and 174 s behind at second 274, retrying 503s, and was stopped by the timeout.
So it has no latencies, and nothing is known about its audit. Its CPU and memory come from `metrics/nodes.csv`, and cover 182 s in which it took only part of the load. Its cutover comes long after the surge, which may be the cause.
[Performance](../docs/performance.md) has earlier runs of it under steady load.

| p99, ms | Writes, `a3b33d0d` | Writes, `edfabaa5` | Queries, `a3b33d0d` | Queries, `edfabaa5` |
| --- | --- | --- | --- | --- |
| Before | 407, 407, 412 | 413, 410, 413 | 227, 232, 233 | 224, 238, 219 |
| Surge | 399, 404, 413 | 399, 406, 418 | 353, 883, 741 | 276, 318, 751 |
| Peak | 396, 391, 391 | 340, 340, 342 | 215, 224, 222 | 231, 230, 230 |
| Slow | 796, 749, 817 | 1,040, 732, 689 | 381, 403, 365 | 346, 302, 562 |
| Kill | 497, 604, 526 | 682, 1,380, 544 | 410, 657, 864 | 471, 1,480, 534 |
| Pause | 644, 786, 842 | 838, 722, 635 | 565, 1,060, 742 | 575, 570, 1,350 |
| Calming | 386, 388, 389 | 338, 337, 339 | 225, 225, 221 | **1,990, 1,340, 1,690** |
| Leaving | 415, 418, 404 | 423, 417, 418 | 663, 787, 706 | 1,110, 416, 479 |

**Queries got slower while the load falls:** their p99 passed 1 s in all three runs. That phase begins 8 s after the paused writer wakes. The cause was not looked for.

## Upgrades

```sh
python3 tests/upgrades.py NEWEST OLD
```

Each trial ran once, two releases at a time, on three cores of a busy machine. Each number is the records that were found exactly once after all had been sent again.

| From | Killed under load | Stopped in turn | Backup restored | Backup continued | Replaced under load | Writes paused, of 15 s allowed |
| --- | --- | --- | --- | --- | --- | --- |
| `a3b33d0d` | 361 | 203 | 731 | 211 | 551 | 5.0 s |
| `1a51bcd1` | 367 | 202 | 702 | 202 | 589 | 4.8 s |
| `df938de` | 288 | 163 | Has no backups | | 461 | 6.0 s |
| `c2538e2` | 435 | 239 | Has no backups | | 565 | 5.6 s |
