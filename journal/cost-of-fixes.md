# What the fixes cost

The incident still audits exact after the fixes since 0.5.0. Before any fault, acknowledgments are as quick as they were, although each slot now needs a call or a GET for its fence.
Over a whole run, their p99 is about 3% higher, and **around a kill they are slower.** Three runs show no cost in CPU, peak memory or money over a whole run.

This is one machine of 32 cores (AMD EPYC) with an eighth of Larkspur's load. It is not the full size.

## Method

`1a51bcd1` (old) and `80e24be8` (new) ran alternately, three times each, with no warm-up. No run was repeated or left out.
Later commits were not timed, among them `bb04a076`, which records where a log was sealed.

```sh
cargo build --release -p treering
SHORT=1 scripts/incident target/release/treering NEW_DIR 9400
```

In 182 s, 6 writers of one core grow to 24, with a cutover, a slow node, a kill, a pause and departures. The store answers in 20 to 200 ms.
The script and the generator's source are the same in both commits.

## Every run

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Exit status | 1 | 0 | 0 | 0 | 0 | 0 |
| Audit | exact | exact | exact | exact | exact | exact |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| Failed queries, all in the surge | 171 | 0 | 0 | 0 | 0 | 0 |
| Acknowledgment p50, ms | 308 | 307 | 304 | 305 | 307 | 307 |
| Acknowledgment p99, ms | 616 | 617 | 591 | 620 | 654 | 634 |
| Longest acknowledgment, ms | 3,490 | 3,000 | 2,950 | 2,630 | 2,830 | 2,990 |
| Acknowledgments over 500 ms, % | 2.06 | 1.67 | 1.69 | 1.62 | 1.89 | 1.82 |
| Acknowledgment p50 before the incident, ms | 297 | 295 | 293 | 295 | 297 | 296 |
| Acknowledgment p99 before the incident, ms | 412 | 410 | 411 | 410 | 414 | 409 |
| Acknowledgment p99 after the kill, ms | 539 | 404 | 501 | 820 | 695 | 594 |
| Longest acknowledgment after the kill, ms | 823 | 745 | 714 | 958 | 2,830 | 2,990 |
| Acknowledgment p99 after the pause, ms | 676 | 802 | 679 | 671 | 892 | 975 |
| Longest acknowledgment after the pause, ms | 2,990 | 3,000 | 2,950 | 2,630 | 2,790 | 2,840 |
| Query p99, ms | 4,080 | 947 | 756 | 1,180 | 1,020 | 1,470 |
| Query p99 before the incident, ms | 228 | 231 | 231 | 225 | 240 | 234 |
| Query p99 in the surge, ms | 5,620 | 1,740 | 817 | 1,940 | 1,540 | 2,120 |
| Query p99 after the kill, ms | 631 | 496 | 518 | 680 | 584 | 612 |
| Queries failed or over 1 s, % | 6.02 | at most 1 | at most 1 | 1.32 | 1.06 | 2.02 |
| Cores | 8.2 | 8.3 | 7.8 | 7.6 | 8.4 | 8.3 |
| Peak memory, GiB | 26.5 | 24.7 | 25.1 | 24.7 | 25.7 | 25.0 |
| PUTs a second | 127 | 128 | 127 | 127 | 125 | 128 |
| GETs a second | 420 | 469 | 479 | 454 | 462 | 463 |
| Of those, under `sealed/` | 0 | 0 | 0 | 4 | 4 | 4 |
| Monthly bill, scaled by load, $ | 11,066 | 11,349 | 11,290 | 11,236 | 11,182 | 11,464 |
| The same if requests follow writers, $ | 4,570 | 4,636 | 4,579 | 4,590 | 4,619 | 4,723 |
| CPUs' wait for the shared host, s | 2 | 49 | 3 | 3 | 7 | 6 |

Each audit found all of about 151M samples, 12.5M lines and 20M spans. About 64% of the answers under load could be checked.
The first of the 171 failures was a 503, "overloaded". Short runs overstate fixed costs, so these bills compare only with each other.

**The benchmark's verdict accepts none of the six runs.** In each, faults included, over 1% of acknowledgments took more than 500 ms. Two old runs met the target for queries, and no new one did.
All but Old 2 and New 3 marked the test store as a limit (`is_a_limit`).

## What differs

These are the main figures whose ranges do not overlap:

| | Old | New | |
| --- | ---: | ---: | --- |
| Acknowledgment p99, whole run, ms | 591–617 | 620–654 | worse |
| Acknowledgment p99 after the kill, ms | 404–539 | 594–820 | worse |
| Longest acknowledgment after the kill, ms | 714–823 | 958–2,990 | worse |
| Memory before the incident, GiB | 4.4–4.5 | 4.6 | worse |
| Bill before the incident, $ a month | 8,144–8,150 | 8,212–8,324 | worse |
| Longest acknowledgment after the pause, ms | 2,950–3,000 | 2,630–2,840 | better |

Three runs a side separate by chance for one figure in ten, and over a hundred were printed, so these are leads rather than proof.

**The waits of 2.8 and 3.0 s after the kill were not traced.** If the kill caused them, they break the promise of 1.5 s. But that phase ends as the pause begins, and every run has a wait of that length in the pause's phase,
so they may be requests that were in flight to the paused node.

## An earlier comparison

The same method compared `1a51bcd1` with `f0a5a4a5`, which had no such fence. Its lower p99 of queries did not repeat above.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Exit status | 1 | 0 | 0 | 0 | 0 | 0 |
| Audit | exact | exact | exact | exact | exact | exact |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| Failed queries in the surge | 406 | 0 | 0 | 0 | 0 | 0 |
| Failed queries in other phases | 0 | 0 | 0 | 0 | 0 | 0 |
| Acknowledgment p50, ms | 307 | 306 | 309 | 304 | 307 | 311 |
| Acknowledgment p99, ms | 651 | 747 | 757 | 610 | 683 | 626 |
| Longest acknowledgment, ms | 3,200 | 2,990 | 2,640 | 3,020 | 3,020 | 3,000 |
| Acknowledgments over 500 ms, % | 2.19 | 2.31 | 2.31 | 1.52 | 2.69 | 1.76 |
| Query p99, ms | 6,790 | 1,840 | 1,910 | 579 | 1,740 | 1,180 |
| Query p99 in the surge, ms | 7,550 | 2,610 | 2,290 | 566 | 3,210 | 2,390 |
| Query p99 after the kill, ms | 613 | 603 | 452 | 707 | 1,550 | 808 |
| Queries failed or over 1 s, % | 8.28 | 2.23 | 2.91 | at most 1 | 1.70 | 1.42 |
| Cores | 8.5 | 8.4 | 8.7 | 7.6 | 8.1 | 8.8 |
| Peak memory, GiB | 26.0 | 25.2 | 26.5 | 25.0 | 25.0 | 25.7 |
| PUTs a second | 128 | 128 | 127 | 125 | 130 | 125 |
| GETs a second | 452 | 493 | 491 | 492 | 468 | 439 |
| Monthly bill, scaled by load, $ | 11,322 | 11,538 | 11,352 | 11,244 | 11,436 | 11,122 |
| The same if requests follow writers, $ | 4,657 | 4,699 | 4,618 | 4,542 | 4,663 | 4,645 |
| CPUs' wait for the shared host, s | 1 | 27 | 102 | 2 | 2 | 47 |

## Steady writes after the later fixes

`a3b33d0d` (old) and `7e49e1b7` (new) ran alternately, three times each, with no warm-up, on an otherwise idle machine of 32 cores on a shared host.
No run was repeated or left out. There were no faults and no dashboards, and the new binary sent and checked the load for both.

```sh
cargo build --release --locked -p treering
BENCH=NEW_BINARY scripts/steady target/release/treering 9400 12 --scale 0.5 --duration 75s --settle 0s \
  --dashboards 0 --steps send,audit --phase calm=30s..75s
```

The first five rows cover the 12 nodes from 30 s to 75 s. The others cover the whole run.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| CPU seconds | 342 | 231 | 269 | 364 | 317 | 342 |
| Peak memory, MiB | 18,224 | 18,004 | 18,312 | 25,711 | 18,401 | 24,607 |
| PUTs a second | 70.2 | 68.8 | 68.9 | 77.4 | 71.9 | 75.9 |
| GETs a second | 146 | 134 | 134 | 80.9 | 140 | 79.8 |
| Acknowledgment p99, ms | 856 | 414 | 417 | 459 | 705 | 457 |
| Acknowledgments over 500 ms, % | 9.97 | 7.22 | 4.86 | 3.68 | 8.44 | 3.47 |
| Audit | exact | exact | exact | exact | exact | exact |
| CPUs' wait for the shared host, s | 98 | 23 | 30 | 9 | 59 | 10 |

**The new commit cost more in these runs.** By the medians, it takes 27% more CPU, 35% more peak memory and 10% more PUTs, and its p99 is 10% higher.
The ranges of memory and PUTs do not overlap. Those of CPU and p99 do, and each side's worst p99 came with its longest wait for the host.

The new runs are of two kinds: New 2 is close to the old runs in memory and requests, while New 1 and New 3 hold over 6 GiB more and make about 40% fewer GETs.
The cause was not traced. Three earlier runs of `a3b33d0d` with the same command had the same two kinds: 25.3, 24.8 and 17.8 GiB, with 76, 76 and 69 PUTs a second, on 332, 315 and 290 CPU seconds.
So the kind may be chance, and not the fixes. Within the smaller kind the new run took 317 CPU seconds against 231 to 342, which is too few runs to tell.
The benchmark's verdict accepts none of the six runs, since over 1% of acknowledgments were slow and there were no dashboards.
