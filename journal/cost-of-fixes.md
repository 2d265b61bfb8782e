# What the fixes cost

The incident still audits exact after the fixes since 0.5.0. Over a whole run, they cost no CPU, memory, requests or money that three runs can show.
Queries' p99 is lower over the whole run, but higher after a kill.

This is one machine of 32 cores (AMD EPYC) with an eighth of Larkspur's load. It is not the full size.

## Method

`1a51bcd1` (old) and `f0a5a4a5` (new) ran alternately, three times each, with no warm-up. No run was repeated or left out.

```sh
cargo build --release -p treering
SHORT=1 scripts/incident target/release/treering NEW_DIR 9400
```

In 182 s, 6 writers of one core grow to 24, with a cutover, a slow node, a kill, a pause and departures. The store answers in 20 to 200 ms.
The scripts and `crates/load` are the same in both commits.

## Every run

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

Each audit found all of about 151M samples, 12.5M lines and 20M spans. About 64% of the answers under load could be checked.
The first of the 406 failures was a 503, "overloaded". Short runs overstate fixed costs, so these bills compare only with each other.

**The benchmark's verdict accepts none of the six runs.** In each, faults included, over 1% of acknowledgments took more than 500 ms. Only New 1 met the target for queries.

## What differs

Of the figures for a whole run, only queries' p99 and their late share have ranges that do not overlap. These are the main such differences, phases included:

| | Old | New | |
| --- | ---: | ---: | --- |
| Query p99, whole run, ms | 1,840–6,790 | 579–1,740 | better |
| Acknowledgment p99 in the surge, ms | 471–623 | 408–443 | better |
| Longest acknowledgment with a slow node, ms | 1,210–1,910 | 953–1,110 | better |
| Query p99 after the kill, ms | 452–613 | 707–1,550 | worse |
| Query p99 before the incident, ms | 214–230 | 235–242 | worse |
| Memory's bill before the incident, $ a month | 115.3–120.2 | 121.9–122.5 | worse |

Three runs a side separate by chance for one figure in ten, and over a hundred were compared, so these are leads rather than proof. Their causes were not examined.
Queries failed in only one old run, so three clean runs do not prove that fault gone, and the surge's p99 is still over 2 s in two new runs.

Every run marked the test store as a limit (`is_a_limit`), as did the kill's phase in all but Old 3. The host held back Old 2, Old 3 and New 3, which may flatter the new commit.
