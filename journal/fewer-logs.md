# Fewer logs than nodes, with no log shared between writers

**Problem.** Twelve logs at the longest tick are 40 PUTs a second, or $520 to $570 a month, and the bill's target allows 25 for everything. So about six logs must carry twelve nodes' writes.

| Layout | How | Fencing |
| --- | --- | --- |
| Each its own | As in 0.4.0 | As in 0.4.0 |
| Guests | Half of the writers send their sections to another's log | New. A guest's sections need sequence numbers, since samples build on earlier ones. A seal of the host stops two writers. A guest's own failure needs a release from its host, and a timed-out section has an unknown fate |
| **Half own** | Half of the nodes own the databases. The others are their standbys, and answer reads | None beyond [followers](followers.md) |
| At gateways | Each gateway logs what it takes, and a request waits for one PUT | Breaks the second promise: two gateways can acknowledge two values for one sample, and every query must ask every gateway |

`experiments/followers/timing.py` draws a request's wait: a share of the tick, the slowest PUT that it needs, and 10 ms of hops. It has no CPU time. The store like S3 has a PUT's p50 at 85 ms and its p99 at 165,
moves 90 MB/s on a connection, and stalls one request in 1,000 for 1 to 3 s. Cells are the p99 in ms at a tick of 275, and then the monthly price of the PUTs at the longest tick, in steps of 25, that meets the gate.
Where about 1% of requests meet a stall, as with 12 logs, the p99 moves by tens of ms between draws.

| Store | Load, nodes | Each its own | Guests | Half own | A third own | At gateways |
| --- | --- | --- | --- | --- | --- | --- |
| 20 to 200 ms | Usual, 12 | 475; $518 | 481; $283 | **471; $259** | 468; $173 | 453; $518 |
| | Triple, 12 | 475; $518 | 482; $283 | 471; $259 | 468; $173 | 454; $518 |
| | Triple, 48 | 479; $2,262 | 487; $1,131 | 478; $1,131 | 476; $754 | 454; $2,074 |
| | 30 times, 480 | 482; $22,621 | 492; $11,311 | 482; $11,311 | 481; $7,540 | 454; $20,736 |
| Like S3 | Usual, 12 | 492; $566 | 497; $283 | **484; $283** | 493; $189 | 422; $444 |
| | Triple, 12 | 598; $889 | 575; $389 | 570; $346 | 613; $259 | 464; $518 |
| | Triple, 48 | 575; $3,110 | 599; $1,777 | 587; $1,777 | 598; $1,185 | 417; $1,777 |
| | 30 times, 480 | 650; no tick does | 703; none | 695; none | 742; none | 418; $17,774 |

**Choice: writers do not share a log. The number of logs is a matter of placement.** Half own saves what guests save, with no second trip for half of the bytes, and no new rule. It also suits failover: a standby that owns
nothing has the cores to take a whole log, where one with its own log would double its load at the peak. Each node holds a sixth of the recent records, as it would with twelve owners that each follow another.
When slots grow, a standby takes half of its owner's databases by a planned handoff, which is warm. Six standbys that read each slot from the bucket make 22 GETs a second, or $23 a month.

The risk is that six nodes then do all of the admitting and flushing. By the profile of 0.4.0 the table, log, checksums and flush are 30% of a sample's CPU, so an owner has to shed its decoding and reads to the others. That is not measured.

## The tail

I expected large slots to be what breaks the gate on S3. It is the stalls: with over ten logs, over 1% of requests meet one, so the p99 is a hedged PUT. Fewer logs hardly help, since today's hedge waits 1 ms more for each 30 kB.
With slots of 2.7 MB:

| The hedge leaves at | Extra PUTs | p99 with 6 logs, at ticks of 275 and 250 | 24 | 48 | 240 |
| --- | --- | --- | --- | --- | --- |
| 294 ms, as in 0.4.0 | 0.1% | 475, 447 | 576, 562 | 638, 615 | 697, 672 |
| 234 ms: the same, with bytes at the link's true speed | 0.2% | 470, 448 | 531, 517 | 577, 562 | 635, 612 |
| **166 ms: the 95th percentile for that size** | 5.1% | 467, 443 | 500, 480 | 526, 496 | 565, 544 |
| 139 ms | 19% | 466, 442 | 494, 470 | 509, 486 | 537, 521 |
| At once | 100% | 421, 398 | 436, 412 | 441, 418 | 457, 433 |

So 48 nodes meet the gate on S3 with 24 logs, a tick of 250 ms and a hedge at the 95th percentile. At 240 logs only sending every slot twice does, or a shorter tick. Logging at gateways has the best tail at every size, and is the one to beat there.

## Reversed at full size

One run each of the full incident on separate machines, with the same build and seed.

| | Half own | All own |
| --- | --- | --- |
| Acknowledgment p99 in the cold start | 20.8 s | 6.5 s |
| The same when steady | 653 ms | 569 ms |
| The same in the ramp | 13.5 s | 2.4 s |
| Late writes at the peak | 41% | 16% |

CPU and queries were about equal, and the further PUTs cost about $500 a month. Staying up comes first, so all writers now own up to 48, and half from 96 on.
The argument for half went by mean CPU, of which owners had enough to spare. It overlooked bursts.

## Hosted logs, looked at again

Twelve logs at 200 ms cost $778 a month. Three logs at 100 ms would cost $389, if nine writers sent their admitted, compressed sections to the three that host them. **It was designed, and not built.**

| Part | Design |
| --- | --- |
| Appending | A guest's `Stream` is remote. Its appends are numbered for each database, and it never resends one. After a broken connection it asks for a release, and replays to it |
| Fencing | As today. The host's conditional PUT decides, and a successor asks the host for a release, or seals its log. The host asks the guests' standbys for the second proof |
| Trimming | Guests tell the host what their manifests no longer need |
| Leaving a host | A guest has to change logs under one token, in a surge or when its host is lost. So the manifest needs several sources for one token, and a follower's position needs a log's number. That is the part to model first |

The reason is the gate. On separate machines at steady load, the slowest PUT of a request took 206 to 236 ms on average, where the store's own delay explains 186. So a slot of 1.8 MB already takes 20 to 50 ms on the link. A host's would have 3.5 MB,
after a further hop and a second wait to join it. By arithmetic that uses most of the 100 ms that the shorter tick gains. And a surge triples a host's 35 MB a second in and out, on links of about 110, in the very seconds in which
its guests would have to move. While the incident misses its gate with twelve logs, that could only be a switch that stays off.

Four writers of 12 cores make the same saving with no code: 20 PUTs a second, or $259. But each slot then has 5 MB, and a lost node is a quarter of the cluster.
At half of Larkspur on one quiet machine, with its dashboards, three runs of each in turn:

| | 12 writers of 2 cores | 4 of 6 |
| --- | --- | --- |
| Cores used | 8.3, 7.8, 8.2 | 6.8, 6.9, 6.5 |
| Acknowledgment p99, ms | 417, 414, 416 | 422, 421, 424 |
| Query p99, ms | 215, 209, 229 | 226, 220, 223 |
| MB a second to owners | 53 | 43 |

So four save a sixth of the CPU too. But loopback has no time for a slot's bytes, and neither a surge nor a loss was run.

## A cheaper class for final files

Storage is the other half of the bill. S3 lists infrequent access at about 55% of the price, but a lifecycle rule cannot move a file there before it is 30 days old, which is when Larkspur deletes it. So the class has to be chosen at the PUT,
and a file that is then merged again is still billed for 30 days. Each engine therefore says which outputs are final: a segment of spans that has reached its settled size, and a run of samples or lines that is over two thirds of the largest job.
Half was my first rule, but two runs on either side of it can still be merged.
By list prices that saves up to $490 a month, less the fee for reads. It is off by default for that fee and the least age, and has not been run against a real store.
