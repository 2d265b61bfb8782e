# A series' key has its target and its job

**Problem.** A metric lay in four intervals of keys. In the incident at full size, four of 48 ranges each held 5.0 to 5.6 times the mean of the samples. Every request needed them, and so did most queries.
A cut came two minutes after it was asked for, and then multiplied that metric's tasks by 5 to 7, since every job lay in every piece. At the cold start no cut can know the keys at all.

**The floor.** The largest service has 8% of the pods. If its queries are to meet four ranges, each holds a quarter of its largest metric, or 0.35 times the mean on top of the rest. So about 1.35 is the best that such a key can do.

## The rivals

`experiments/key-layouts/src/bin/jobs.rs` routes the benchmark's series at the incident's peak to 48 ranges of equal width. Each figure is the mean of six choices of hashes. In all rivals the two bits of salt come from the target.
A *class* is some bits of the job's hash, which flip the first bits of the name's. So a metric with 16 classes lies in 64 evenly spaced intervals, and one job's part of it in four.

| Classes for buckets, counters and the rest | Busiest range's samples over the mean | The same for 12 nodes, dealt by load | Busiest range's cost of queries | Tasks a PromQL query with a name | Tasks of `up == 0` | Ranges that one pod writes to |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 1, 1: the job only after the name | 4.88 | 1.22 | 606 | 4.0 | 4 | 12 |
| Job first, as in Monarch | 1.95 | 1.05 | 490 | 8.7 | 48 | 1 |
| 4, 4, 4 | 2.05 | 1.03 | 401 | 5.3 | 16 | 12 |
| 16, 16, 16 | 1.41 | 1.02 | 369 | 8.7 | 48 | 12 |
| **16, 4, 1** | **1.51** | **1.02** | **423** | **5.3** | **4** | **12** |
| 16, 8, 1 | 1.40 | 1.02 | 346 | 7.0 | 4 | 12 |
| 64, 16, 1 | 1.35 | 1.01 | 369 | 8.7 | 4 | 12 |

The cost of queries is a guess, in series read: 500 for a task, and 20 times the root of the selected series. Over 24 choices of hashes it was 365 for the chosen row and 340 for the next.

| Busiest range's samples; tasks a query | 1, 1, 1 | Job first | 16, 4, 1 |
| --- | --- | --- | --- |
| 1,000 tenants | 1.58; 4.0 | 1.23; 8.7 | 1.17; 5.3 |
| All pods in one job | 4.88; 4.0 | **12.0**; 8.7 | 4.84; 5.3 |
| No `job` label | 4.88; 4.0 | 1.99; 48 | 1.70; **26.5** |

**Choice: 16, 4 and 1.** The job after the name helps only once a cut has come. Job first collapses where all pods share a job, which is common, and sends every rule that names only a gauge to all ranges.
One number for all names either leaves histograms hot or makes `up == 0` broad. A suffix is the only hint of a metric's size that both a series and a selector carry: a target has a dozen buckets for each counter, and several counters' series for each gauge's.

## What it gained alone

One binary with `--keys`, on twelve nodes that shared 16 quiet cores, at 40% of the load with its queries (`experiments/many-nodes/zones.py`). Three runs each, in turn. Every audit was exact.

| | `by-name` | `by-job` |
| --- | --- | --- |
| Cold start: acknowledgment p99, s | 17.3, 5.9, 6.8 | 3.0, 3.2, 3.2 |
| Cold start: CPU seconds | 319, 239, 247 | 222, 224, 228 |
| Cold start: retried requests | 6,386, 498, 1,023 | 0, 0, 1 |
| Steady: cores | 7.4, 6.9, 7.0 | 6.2, 6.2, 6.5 |
| Steady: query p99, ms | 270, 226, 340 | 222, 224, 222 |

Some of the steady gain is the cold start's aftermath. With 360,000 series scraped every 30 s for half an hour, one run each, a sample took **1.12 bytes in files against 1.28**, since a target's buckets now share a family.

At full size the busiest range had **1.96 times the mean of the samples, against 5.6**. That is worse than the model's mean: 64 intervals fall on 48 ranges by ones and twos, and this tenant's two histograms probably doubled up in the same ranges.
That build had other changes too, so its latencies say nothing of the key alone.

## What is worse, or no better

- A query of buckets that names no job meets up to 64 ranges, and one of a counter 16, where each met four. Clusters that select by `service` or `app` under one job, or have no jobs, pay that for nothing, and should be founded `by-name`.
- One target's series of a metric lie in one interval, where they lay in four, until a cut. `pod` counts beside `instance`, so kube-state-metrics still spreads.
- The gateway walks every label of a series, where it read the first two. That was not timed apart.
- A native histogram has no suffix, so it lies in four intervals.
- `job` cannot be a replica label. With it left out of the key, a selector that names a job would miss the series. With it kept, a pair would lie in two shards. So such series, and that flag, are refused.
- **Lines keep their key.** A storming service puts 3.5 times the mean of the lines on each of four ranges, which had twice the mean load at full size. Their owners were not among those that late writes waited for. More intervals would cost every service's queries as many more tasks and GETs.

## Wrong guesses

- **Six more bits of the job at the end of the family,** so that a cut inside an interval would keep jobs whole. Files are sorted by family and then by namespace, so this scattered each namespace over the whole metric. A test of series with no job read 91% of a database for one pod or namespace.
  A cut now keeps light families whole instead, which does the same up to some hundreds of ranges, by arithmetic.
- **That a selector of one pod could go to one quarter.** `pod` may be a replica label, and a [zone](records-in-their-zone.md) overrides the salt.

## Founding and cuts

With this key and the defaults, the incident at full size had no cutover: the founders' 48 ranges were dealt to 48 writers.

| Idea | Why not. Neither was built |
| --- | --- |
| Found with 96 ranges, so that a lost node does not double another | A standby takes its owner's whole log, so one node doubles all the same. Parts double, and so do the databases of a broad query on the first twelve |
| Begin a cut in 30 s, by holding the horizon back once a surge is seen | It gains nothing in the surge's first two minutes, which are final already. Later it leaves writes 30 s without a coordinator, in an incident. And 54M series at about 10 µs would be seeded in 15 s, which is 36 cores |

Nothing could be deleted. Old buckets, one huge job and a storming service all still need cuts inside a name.
