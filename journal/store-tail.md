# A fixed tick, and a store that stalls and throttles

**Problem.** A request waits for the slowest of all logs' PUTs. With 1% of them stalled and 1% refused, 48 writers had a p99 of 783 ms, and half of all writes missed the gate. Three controllers made it worse:

| Controller | Its guess | What it did |
| --- | --- | --- |
| The adaptive tick | Late writes need a shorter tick | Ran at 6.5 slots a second in the incident, against 3.6, and still missed the gate |
| The slowdown | Two refusals close together mean throttling | Doubled a writer's tick for seconds. With 48 writers and 1% of random refusals, one of them is in that state about a sixth of the time |
| The test for a crowded store | Replies that begin late mean a queue | Took jitter for one, and read files two at a time |

All three are gone. Figures are from the simulation, whose store draws S3's times and has no time for bytes (`sim::tail`), in single runs of 200 s.

## Hedges

The delay is 1.15 times the 90th percentile of the last 128 requests, plus the bytes at 90 MB/s. [The estimate](fewer-logs.md#the-tail) was for the 95th percentile itself. But at a store with no tail, such as
20 to 200 ms, that copies 5% of the slots, and no copy can win. The margin puts the delay at 209 ms there, and at the 96th percentile on S3. It is also the budget: no more than a tenth of requests can pass their own 90th percentile.

| Store | Logs | Tick | p99 | Copies of slots |
| --- | --- | --- | --- | --- |
| Like S3 | 6 | 275 | 462 | 4.4% |
| | 24 | 275 | **515** | 4.1% |
| | 24 | 250 | 484 | 3.7% |
| | 48 | 275 | **523** | 3.8% |
| | 48 | 250 | 496 | 4.1% |
| 1% stalled and 1% refused | 24 | 275 | 600 | 5.6% |
| | 48 | 275 | 601 | 5.5% |
| The same, with the third attempt after twice the delay, as it was (60 s) | 48 | 275 | **687** | 5.6% |

I had not expected the third attempt to matter. But with 48 logs, two attempts in a row fare badly in over 1% of ticks.

No hedge brings 24 logs inside the gate at 275 ms, since the slowest of 24 ordinary PUTs is the cause. A tick of 250 for all would cost six logs 2.2 PUTs a second for nothing. So a cluster of over 16 nodes
ticks sooner. That follows the map, and never the load, so it cannot feed back.

I first chose seven eighths of the interval, which is 241 ms. With that, 48 real processes on three cores, 24 of them owners, took 30 light writes a second from the local store with `--latency s3`. Each row is one run of 45 to 50 s.

| Store | Acknowledgment p99 | Over 500 ms | Query p99 |
| --- | --- | --- | --- |
| Like S3 | 494 ms | 0.8% | 85 ms |
| With 1% stalled and 1% refused | 613 ms | 8.8% | 74 ms |

That leaves nothing for CPU. At an incident's peak, 24 nodes of one core had a p99 of 535 to 584 ms at a tick of 275. So it is **three quarters, or 206 ms.** A large cluster pays a third more for its slots, and still
a quarter less than under the adaptive tick.

## Throttling

Each class has a fixed number of places. A refusal takes one or two, and seven successes return one. The log's tick is the same number: it widens from the fourth lost place on, which 1% of random refusals hardly ever reach.

The hard case is a store that takes a third of the PUTs that four writers want. Cells are the bytes uploaded against the usual, and the p99. Runs differ by 0.3 and several seconds between seeds.

| Rule | Result |
| --- | --- |
| As it was | 1.9; 3.9 s |
| Three successes for a place, and the tick as places over places left | 2.4 and 3.1; 17 and 23 s |
| Five, eight and sixteen | 1.8, 2.1 and 2.3; 7, 11 and 14 s. The last step of the tick, from 4 to 7 times, overshoots the senders' timeout |
| One more tick for each lost place, with five, eight and twelve (three seeds each) | 1.8 to 2.3; 3.8 to 10.6 s |
| With seven, and other writes waiting longer than slots (nine seeds) | 1.7 to 2.1; 3.8 to 15 s. Six missed the test's limits of 2 and 10 s. I had first judged it by one that passed |
| That, with a smaller budget for retries, or twice the backoff, or both | No better: three to five of nine missed |
| With a slower return of places | Better under the cap, but often too slow to recover after it |
| **Two places for a refusal that follows others** | 1.4 to 1.9; 3.3 to 7.5 s, in the same nine seeds. Six new ones gave 1.6 to 1.8, and 3.2 to 8.0 s |

## The link

The window for reads could not fall below 4 MiB, because busy cores also delay the pings that cut it. Its floor is now what the fastest body of the last second would carry in 100 ms. A late reply whose body then comes at once says nothing,
so jitter is ignored. If no body reaches 250 kB/s, the window is halved with no ping at all, for a narrow link that all nodes share. [The incident on such a link](narrow-incident.md) has not been run again.

## Under load

`experiments/many-nodes/zones.py --latency s3-cold` makes the whole bucket one prefix. These are single runs on 16 cores, with dashboards, over the 30 s after a cold start of 25 s. Both audits were exact, and both had a cutover's seeds under way.

| Nodes, and share of Larkspur | Acknowledgment p99 | Query p99 | PUTs and GETs a second, of 3,500 and 5,500 |
| --- | --- | --- | --- |
| 12, 40% | **501 ms** | 94 ms | 34, 72 |
| 48, 30% | **518 ms** | 102 ms | 135, 498 |

So the first gate is just missed. With the cold start the two had 9.4 and 3.9 s. [480 nodes](480-writers.md) at light load make 1,060 PUTs and 1,650 GETs a second, which one S3 prefix takes, and which is just over the 1,000 writes that a new GCS bucket starts with.

## The store's client in detail, at `025adb94`

| Class | Requests at once |
| --- | --- |
| A writer's own slots | 10 |
| The map | 32 reads and 32 writes |
| Manifests and other writers' logs | 512 reads and 128 writes |
| Files | The same, within the link's window |

| | Rule |
| --- | --- |
| Throttling | Each 503 or 429, and each failed write, takes one place from its class, or two if others came just before, and seven successes give one back. A store that throttles thus gets fewer requests, and never more. From four lost places on, the log skips ticks |
| Hedge | A request is sent again beside itself once it has been silent for 1.15 times its class's recent 90th percentile, plus 1 ms for each 90 kB. On S3 that adds about 4% to the PUTs. At most 24 reads and 8 writes of a class are hedged at once |
| Retry | Twice at once, unless the class is throttled, and then after 25 ms, doubling to 500, with jitter. Retries and hedges upload at most 0.7 times the usual bytes |
| Slow | An attempt whose bytes pass is neither copied nor cut off, unless it is eight times slower than the node's other transfers. One that is silent is cut off after 10 s, or 3 s for the map |
| Absence | Only a 404 that says `NoSuchKey` or `BlobNotFound`. One from a missing bucket or a proxy is retried like a 503, and so is a web page |
| Giving up | Never for the map, a slot, a manifest, or a file that a table needs to open. After 5 s of failures for reading a file, and 60 s for writing one, unless an attempt is moving |

## One write a second to an object

GCS and R2 answer a quicker rewrite with 429. The map and the logs' ends kept to that, but a manifest is written once for each signal that flushes. `sim::rate_limits` runs a small incident at such a store.

| | Refused writes of manifests | Acknowledgment p99 |
| --- | --- | --- |
| Retried like any other error (three seeds) | 761 to 880 | 465 to 471 ms, against 464 to 468 with no limit |
| A node that has seen a 429 waits out the second (one seed) | 41 | 458 ms |

So no write was waiting for them, and the gain is in not provoking the store. Pacing at every store would have slowed flushes on S3 for nothing. What is left is each node's first lesson, and claims that follow another node's commit.
