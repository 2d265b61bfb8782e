# An outside check of 0.6.0

**Question.** Do the promises of the brief and of [the guarantees](../docs/guarantees.md) hold on the release build of edfabaa5, while nodes fail and scale under load? The checker wrote none of the product.

**Result.** No acknowledged record was lost or doubled, and no answer was wrong. The limit of 1.5 s on writes [was missed in both runs that timed it](#with-cores-to-spare): by up to 0.16 s when a node was cut off, and by 2.4 s when it lost only the store. Five other runs failed through [the checkers' faults or a want of cores](#the-runs-that-failed).
The runs took 35 minutes, up to seven at once on four cores. So only those with cores to spare say anything about waits. **Later commits were not run,** among them those to scans and to the order of waiting queries.

## Promises

| Promise | Judged by | Verdict |
| --- | --- | --- |
| An acknowledged record survives any crash, and no replaced writer overwrites it | Audits after all nodes were killed, and 40 s pauses in mid-flush | Held |
| It is returned once by every node from then on, however it is resent | A query after each acknowledgment, and resends | Held |
| An unacknowledged record is stored at most once, and stays once read | `treering-faults`, the second recorder | Held |
| Of two values the first stays. Distinct inputs stay distinct | 214 races, conflicts, and probes of access logs and deltas | Held |
| Too old and too new are refused explicitly. Other failures are retryable | Every recorded reply | Held |
| Records are routed by their timestamps, with clocks 90 s wrong. Epochs never change, and generations only rise | Each map that was seen, and `fsck` | Held |
| A query is complete or fails, and returns nothing refused or of another tenant or team | All models, and `teams_and_keys.py` | Held |
| Caches and summaries change no answer | Models, `no-store`, and a node of a3b33d0d | Held |
| Stale markers, HA pairs, deltas and traces read the same in any order | Probes, and the models of pairs | Held |
| A look-up names only what has a record in its range. A tail sends each line once | Models | Held |
| A recording rule leaves out no time, and an alert fires without a break | The second recorder, and a probe | Held, with no real Alertmanager |
| No flag shortens the retention. Expired records are hidden. Memory is bounded | The second recorder | Held |
| No node exits by itself, and the cluster recovers unaided | Every run | Held, but for [two nodes under a debugger](#the-runs-that-failed) |
| Losing one node costs writes at most 1.5 s and queries 2 s, and fails none | One fault at a time | [**Missed for writes**](#with-cores-to-spare) in three of five such faults. Held for queries, and none failed |
| Twelve cutovers leave answers exact | `many_scale_ups.py` | Held. Requests' cost was not judged |
| Upgrades, backups, damage, series limits, and the brief's full size | Not run here | |

## Runs

Each ran once, with a fresh seed from 130101 up. Faults include scalings. The kits that are not in the repository are earlier outside checkers.

| Check | Records | Answers | Faults |
| --- | --- | --- | --- |
| `treering-faults`: `mixed` and `cutovers` with probes, `promotions` unflushed, `elastic`, `zombie`, `late-records`, `churn`, `unaware-owners`, `exodus` | 308,161 | 193,339 | 108 |
| The second recorder, with two faults at once on a failing store | 28,119 | 3,672 | 19 |
| The same, twice with one fault at a time | 65,240 | 8,952 | 9 |
| `shortcuts.py`, which is new: six runs with 19 cutovers | 1,412,659 | 14,318 | 104 |
| `late_records.py`, in which 549 archived databases woke, and `backlogs.py` | 5,262 requests | 8,351 | 21 |
| A model of metrics over 60 hours | 379,944 | 1,468 | 11 |
| Models of LogQL and of TraceQL | 238,015 | 1,402 | 23 |
| Fresh reads while standbys answer | 12,138 | 4,055 | 10 |
| Live HA pairs, with [a mended model](#the-runs-that-failed) | 57,634 | 600 | 9 |
| Small concurrent senders, whose requests are joined | 14,378 | | 5 |
| Three tails | 11,124 | 3 | 8 |
| `hot_selectors.py` | | 9,580 | 12 |
| Caching nodes against one uncached node, and with deletions against one of a3b33d0d | | 14,854 | |
| `teams_and_keys.py` against a3b33d0d | | 2,880 | 2 |
| `against_model.py`, spans' layouts, shared scans, and twelve cutovers | | 3,776 | 12 |
| `treering bench` twice, with five tenants, small senders and resends. Both audits were exact | 10,235,246 | 4,397 | 24 |

## Were the shortcuts reached?

A shortcut that switches on only for large or frequent queries can pass a check by never running. So `experiments/outside-check/shortcuts.py` gives each a workload with an exact model, and a debugger's breakpoints showed which code ran.
With `--doctor`, which leaves a tenth of the writes unsent, it reported 112 wrong results, from each of the five workloads that ran.

| Change | Workload | Seen to run |
| --- | --- | --- |
| New series as symbols, with shared runs of labels | Families with odd, long and missing labels, shuffled, in pairs and late | `rows::Run::take` |
| Look-ups by remembered series | Names, values and series, over ranges from one millisecond to two hours | `new_witnesses` |
| Ids in unflushed lines | Whole and partial ids, alternatives, and either case | `Page::admits`. `Sieve::of_ids` was seen only in an extra run of 1,052 searches with no faults |
| Standing sums | Groups of 150 series in 15 phases, with holes that are filled late, and a pair | `Shape::take_pass`, `Reading::keep` |
| Kept LogQL seconds | Moving graphs, with lines within 1 ns of a second | `of_lineage`. A breakpoint on `Seconds::new` was never hit, so that seconds were kept is not shown |
| Spans flushed in place | Traces' names, times, attributes and events, before and after flushes | `Dense::lend`, `LentSpans::gather` |
| Relabelled rivals | The holder is often silent while rivals write, and another series gets successors | `rivals::in_doubt`, `want_last_samples` |
| The queue of queries | 300 clients at once, of which a third leave after 0.3 s | 4,463 answers were exact. No query was refused for overload, so refusals were not reached |

The key by job, parts by departure, kept boundaries and the choice of standbys are part of every run. They were judged by their answers alone, and not by what they save.

## The runs that failed

| Run | What its record shows | Control |
| --- | --- | --- |
| Live HA pairs: 5 of the first 6 answers differed | The model fills each missed scrape from the other replica. The [manual's rule](../docs/ha-pairs.md#which-replica-a-query-reads) for a range takes one replica, and fills only holes of over a minute | a3b33d0d fails alike. A model of today's rule held with the same seed. It allows either replica where the first has missed a scrape and they differ by at most one sample, so it is less exact |
| The model of metrics with its option for pairs | The same old rule. Each query that differed selects the pairs' gauges | a3b33d0d fails alike. The same seed held without pairs |
| `shortcuts.py`: **a node panicked** in `BlockSource::expand`, with column 556 of 53 | The checker's mistake. Its debugger took the heap's address for the program's, and so wrote eight breakpoints into that node's heap seconds before. A dictionary's columns are checked when it is read, so no stored byte gives that index. Which byte was hit is not known | `fsck` passed on that bucket. The same seed held with no debugger, and no other log that was kept has a panic |
| `shortcuts.py`: a node stopped | It logged an orderly handover just as the debugger was ended with SIGINT | The same seed held with no debugger, for 130 of the 170 s |
| `treering bench`: 501 queries failed, the first by timing out | Its six nodes got 0.55 cores in all, beside five other clusters | With cores to spare, the same seed and faults failed none |

In `exodus`, fewer lines were listed than acknowledged: 5,950 of 6,012. The checker found no loss. A second count, of wholly accepted requests, found 11 unlisted lines, all past the retention by the end.

## With cores to spare

The second recorder struck one node at a time, with a store of 20 to 200 ms. A second run drew only from the faults that the first lacked. These are the longest waits, in seconds, and no request that it judged failed.

| Fault | Write | Query |
| --- | --- | --- |
| A node joins | 0.81 | 0.34 |
| A node leaves | 0.93 | 0.23 |
| A restart | 1.90 | 0.24 |
| A link is cut | 0.84 | 0.59 |
| A pause | 0.99 | 1.91 |
| A kill | 1.02 | 0.81 |
| **A node is cut off from everything** | **1.64** | 1.53 |
| **A node is cut off from the others, and returns** | **1.66** | 0.86 |
| **A node loses the store, and still reaches the others** | **3.87** | 1.56 |

The last three pass the promised 1.5 s. No limit was changed, and none of them was run again.

- **From everything:** two writes took 1.53 and 1.64 s. They began 0.2 to 0.3 s before the cut, and the standby had opened the databases 0.55 s after it. The record does not show what they waited for in the next 0.8 s.
- **From the others:** the cut itself kept the limit. One write took 1.66 s just after the node had returned, while databases were moving. That a move delayed it is likely, and not shown.
- **From the store:** 22 requests passed their limit. The node still answers its peers, so only a probe finds it, and its standby began to take over 2.3 s after the cut. This is a [known issue](../docs/known-issues.md#after-a-fault).

`treering bench` met three kills, a pause, a cutover, three joins, three departures and a flood of queries. No query failed, the slowest took 2.4 s, and the slowest acknowledgment 2.8 s. Its clients also call the nodes that fail, so it does not judge the limits.

## Also found

A gateway that wakes from a pause can answer 503 with "0 of the request's databases did not acknowledge in time". The refusal is safe to retry, and only its number is odd. It is not fixed.

## Not covered

- Upgrades, backups, damage, lost zones, frozen clocks, TLS, scans and a real Alertmanager.
- More than six nodes, separate machines, real clouds, and any load near the brief's.
- An overload that lasts long enough for refusals, and a node short of memory.
- A rival that meets a succession at a cutover, which the manual excepts.
- `shortcuts.py` sends one write at a time for each tenant and deletes nothing. Its record has each reply's status and a digest of each right answer, so it cannot be judged again.
