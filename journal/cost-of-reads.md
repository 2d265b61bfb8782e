# What is left to save in the reads of the incident's mix

**Problem.** The incident's 1,000 queries a second take 13 to 16 cores, against a target of 10, and the 12 writers that meet the surge have only 5 to 7 for them.
The hope was that one more cause in the reads would halve that. **None was found.** Three kinds of query got cheaper, and the whole mix by 0 to 11%, which is within the noise.

## How it was measured

Builds were optimized without LTO. The old one is d1fef0f0. Two nodes ran side by side on the same three cores, with the same seed, so that both met the same busy machine. Each had `treering bench --steps send`, which found no wrong answer.
Times are the mean CPU ms that replies reported. The changes were in one build, so "alone" below means a kind of query, or a part of the profile, that only one of them touches.

| Load | Flags |
| --- | --- |
| Mix | `--scale 0.015 --duration 80s --incident 10s --ramp 20s --bursts 10 --dashboards 8 --read-backs 4` |
| Look-ups | `--shape wide --scale 0.004 --tenants 10 --duration 50s --dashboards 5 --look-ups 10 --rules 0 --whole-dashboards 0 --read-backs 5` |
| Broad | `--signals metrics --scale 0.02 --duration 62s --incident 20s --ramp 20s --bursts 10 --dashboards 1`. From the incident on, a script added 20 graphs of a cluster and 20 overviews a second, unchecked. `perf` took 499 samples a second |

## What was changed

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| **The index of unflushed series remembers one series for each value** that a look-up has asked for. Only values in doubt are searched in full | Look-ups: all jobs | 18.3, 11.5, 16.2 | 1.7, 1.8, 1.4 |
| | Metric names | 11.4, 11.8, 18.8 | 3.5, 3.9, 2.9 |
| **A chunk of lines tests a section's tenant before it parses its labels** | Look-ups: services that log | 5.1, 4.7, 5.1 | 2.7, 2.5, 2.6 |
| **A page of lines is searched for an id directly,** until that has cost as much as its sieve would | Mix: an id in a namespace | 12.9, 13.1, 10.4 | 4.7, 3.5, 5.9 |
| **A pack of lines has a filter of its labels,** and a block knows the span of its streams | Mix: read-backs of a pod's lines | 2.6, 2.6, 2.9 | 2.7, 2.8, 2.9 |
| **A hot view looks only at the chains that a record has marked,** and reads each mark once | Broad: samples in views' updates | 547, 524, 541 | 267, 317, 315 |
| **A rate's ends are read as slices,** for a run of series that share their times | Broad: samples in evaluating views | 215, 238, 235 | 213, 216, 203 |
| All | Broad: CPU-s | 4.0, 3.9, 3.8 | 4.1, 3.4, 3.1 |
| | Mix: every query | 3.65, 3.85, 3.92 | 3.24, 3.84, 3.80 |

- The filter of labels shows no gain on one node, which always has the pod. It is meant for the 47 nodes of 48 that lack it, and that was not measured. It also has a part in the search for an id, as the blocks' spans may have in the look-up of services.
- A graph whose groups have proved too small for standing sums is judged again only after 15 s, and not at each reply. That has no figure of its own.
- Two of the six runs of the mix shed queries as overloaded, on cores that other programs shared: 143 with the old build, and 20 with the new.

## Hot views and standing sums both stay

Each was turned off in turn, with three nodes side by side: `--signals metrics --scale 0.012 --duration 90s --incident 30s --ramp 20s --bursts 10 --dashboards 8`.

| CPU ms | Both | Views alone | Sums alone |
| --- | --- | --- | --- |
| Every query | 3.2, 2.9, 3.1 | 3.3, 3.2, 3.2 | 6.3, 6.0, 5.8 |
| The latency rule | 3.1, 3.2, 3.0 | 3.2, 3.2, 3.4 | 11.0, 9.3, 9.1 |
| Errors of all services | 6.0, 5.0, 8.8 | 12.3, 10.3, 9.5 | 10.3, 11.7, 11.0 |
| A cluster's graph | 23, 14, 18 | 12.5, 13.1, 13.5 | 24, 23, 22 |

Views halve the mix, because a rule is asked at a millisecond of its own, which no kept second serves. Sums gain next to nothing on 90 s of history, and a cluster's graph is dearer with them, since its fill is not yet repaid.
But a view holds ten minutes at most, so without sums each of a graph's 15 phases reads the older samples again. [With an hour of history](standing-sums.md#measured), sums made clusters' graphs four times cheaper than views alone. That was not measured again.
So a view keeps the samples of the last minutes, and sums keep the results of the last hours. Either would have to hold the other's data to replace it.

## Where the rest is

One profile of the new build, with the mix at `--scale 0.025` and 70 queries a second. No function of the queries has over 5% of their 5,700 samples. Shares are rough, since some stacks were cut short.

| Work | Share |
| --- | --- |
| Plain reads of series: finding, joining, decoding and evaluating them | 27% |
| LogQL | 20% |
| Building and updating hot views | 15% |
| TraceQL | 11% |
| Parsing PromQL, combining its replies and writing JSON | 7% |
| Evaluating hot views | 5% |

One node has no calls between nodes, which [at full size](cheaper-queries.md) are about 4.5 ms of 15. No failover was run, and none of these changes makes a cold read of samples cheaper.

## Tried, or not built

| Option | Verdict |
| --- | --- |
| Give a view its new samples a page at a time, under one lock, and move a page's rows by runs | Updates took 253, 217 and 167 samples against 292, 252 and 227. But evaluation, which it does not touch, moved nearly as much in two of the runs. It is `experiments/view-updates/by-page.patch`, on which no test was run |
| One view for all groupings of a selector | By arithmetic, a sixth of views' upkeep. But one query by pod would slow every other that shares its view. Not built |
| Fill standing sums at a graph's first ask, so that a cold node reads the samples once and not twice | A graph that is always aligned, as Grafana's are, would pay for seconds that it never reads. Not built |

## Wrong guesses

- That slices would make views' evaluation much cheaper. The overviews take only the few 5xx series of each pod, so runs are short, and finding each run's window is probably what is left.
- That the model test of lines covered the direct search of pages. It passed when that search left out the last line of each run, so a test now looks for hundreds of lines by their ids.
- A build without LTO leaves even `array::map` and SIMD intrinsics as calls. Its profile overstates tight loops, such as the copying of a chain.
