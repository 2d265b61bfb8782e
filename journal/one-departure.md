# One message a tick, and twice the ticks

**Problem.** At full size, 48 gateways made 34,000 to 46,000 calls with writes a second. A gateway had about eight requests of each signal in a tick, and spread them over three to five departures. So a part held about two requests' rows,
and still had its own zstd frame, turn, future and record. And the gate had no slack: a part that missed its tick of 175 ms was late for sure.

## Where the bytes and packets go

The machines seemed to send 42 MB a second each, five times the bytes that nodes count between them. **That figure was the loopback device's.** Its received and sent bytes are equal to the last digit. The test machines' tunnel passes
every packet over it, whether it comes or goes. So it is the sum of both directions, and no byte is unexplained. Over 45 s of the incident, for all writers:

| | MB a second |
| --- | --- |
| The loopback devices | 2,276 |
| Gateways to owners, 373, counted at both ends | 746 |
| Queries and control between nodes, 218, at both ends | 436 |
| Slots to the store | 301 |
| Flushes and compactions to the store, at most | 394 |
| What is left for senders' bodies, and for all reads of the store, standbys' too | 399 or more |

Lines and spans are already compressed once, at the gateway, and logged as they came. What is sent to owners beyond the log is heads, digests, retries and second trips.
The devices saw 460,000 packets a second. A call is four packets, since its reply comes too late to carry TCP's acknowledgment, and each is seen at both ends. So by arithmetic the calls with writes were two thirds of them.

In the write threads' profile, work that follows calls and parts grew from steady load to the peak: the kernel from 14.5 to 19.7%, the allocator from 9.5 to 12%, and futures, timers and the node's plumbing from 9.8 to 15.7%.

## The limit

With 48 logs, the slowest PUT of a tick takes nearly 200 ms. That leaves 300 for the tick and all else. A request waits for every owner, and under load one of 48 nearly always misses a tick. So the design has to afford a miss.

| Design, by arithmetic | Calls a pair and second | Longest wait with no CPU time | With one miss | PUTs a log and second |
| --- | --- | --- | --- | --- |
| Tick of 175 ms, three to five departures, as it was | 17 to 29 | 379 | 610 | 5.7 |
| 175 ms, one departure, 60 ms ahead | 5.7 | 435 | 610 | 5.7 |
| 175 ms, two departures at each pair's own phase | 11.4 | 462 | 462 and the delay | 5.7 |
| 125 ms, one departure, 30 ms ahead | 8 | 355 | 480 | 8 |
| **100 ms, one departure, 30 ms ahead** | **10** | **330** | **430** | **10** |

A second trip for labels is just such a miss, so the two early departures for waves of new series are not needed either. A message also no longer leaves early because 2 MiB were held for all writers together, which on 48 nodes was 43 kB for each.

**The price is PUTs:** $130 a month for each log, from $74, or $3.70 an hour more for 48. Standbys' announcements and proofs follow the slots too. Clusters of up to 16 nodes are as they were, since there the bill counts, and 12 nodes make only 3,000 calls.

## Figures

In the simulation, 24 busy gateways send 1.03 messages a pair and tick. The p50 and p99 are 273 and 327 ms with good clocks, and 302 and 366 with clocks that are up to 90 s apart.

On real processes, 48 nodes shared a quiet machine of 32 cores. Five gateways each had their share of the peak. Three runs of each build in turn (`experiments/write-priority/write_costs.py`).
The new build also has the compact heads of messages and [the kernel's priority](write-priority.md), which does not act where nodes share their CPUs.

| | Before | After |
| --- | --- | --- |
| `Write` calls a second | 5,820, 5,900, 5,870 | 3,020, 2,970, 3,070 |
| `Vouch` and `Follow` calls | 565, 568, 566 | 946, 947, 943 |
| Write threads' switches a second | 32,100, 33,500, 33,200 | 25,600, 25,700, 26,200 |
| Write threads' ns a record | 5,180, 5,010, 4,870 | 4,340, 4,070, 4,320 |
| The log threads' cores | 0.29, 0.27, 0.27 | 0.42, 0.41, 0.42 |
| All cores | 8.8, 8.5, 8.1 | 8.4, 7.8, 8.2 |
| Bytes to owners, over the log's | 1.10, 1.06, 1.07 | 1.00, 1.01, 0.98 |
| Acknowledgment p99, ms | 388, 387, 387 | 340, 339, 339 |

So half the calls save 15% of the write threads' CPU, and the further slots take back about half of that. Packets and system calls were not counted.

My first comparison had 16 gateways, which was too much for that machine. Every run was still working off its cold start, with a p99 of 24, 21 and 8.8 s before, and 13, 12 and 11 s after. The old build's best run cost no more CPU than the new one's.

At full size, one run each, **with a new key, new locks, [the kernel's priority](write-priority.md) and faster machines too,** so only the calls are surely this change's:

| At the peak | Before | After |
| --- | --- | --- |
| `Write` calls a second | 34,000 to 43,500 | 23,700 |
| Write threads: cores; waiting for one | 33; 72 | 27; 29 |
| Acknowledgment p50; p99, ms | 2,070; 21,900 | 328; 478 |

## A slot for those that missed

In that run, steady load on 12 nodes had a p99 of 507 ms. Its late writes had waited 206 ms for their tick, against 77 for all: a message had just missed it, mostly at machines that lost time to their host. Halving that tick too would cost $778 a month.

So a part now says how long its oldest request has waited. If the next tick would make that over 260 ms, and is at least half an interval away, the log sends a slot 40 ms later. It does so once a second at most, and not within a second of a write that was late anyway, or
at a store that throttles. My first rule allowed one in every tick, which took the simulation's goodput under overload from 0.91 to under its limit of 0.90. The [adaptive tick](store-tail.md) ran fast just when it could not help, and this does not.

| Simulation: one of six owners stalls for 80 ms, twice a second | Writes over 500 ms, of 12,261 | Slots a log and second |
| --- | --- | --- |
| Without | 94 | 4.98 |
| One in every tick | 0 | 5.04 |
| **One a second** | 5 | 5.00 |

## Not built

| Option | Why not, by reasoning |
| --- | --- |
| Hedging every slot | With times spread evenly over 20 to 200 ms, the slowest of 48 pairs of PUTs still takes about 180 ms. Twice the PUTs gain 15 ms that way, and 75 as a shorter tick |
| A slot that leaves once every gateway's message is in | No lead to guess, but the owners' work then follows the tick and does not overlap it, and one late gateway delays all |
| Only the further slot, and no shorter tick | It does nothing about the calls, since one departure needs the short tick |
| Fewer owners | Half the calls, but [it lost at full size](fewer-logs.md#reversed-at-full-size) |
| Longer ticks | No gate allows them |
| Acknowledging before the slot is applied | It would gain 10 to 20 ms when steady, and 30 to 90 at the peak. But every read and announcement would have to wait for what is stored and not yet applied, which changes the proof of fresh reads |
| Fewer pings | Of 1,700 a second, 150 are the ring's. The others ask whether a node whose task is slow is alive, and are shared already. They go when queries are quick |

## Small requests

A request of ten lines took 207 to 254 µs of the write threads on a busy machine. By call graphs, a quarter of that is decoding, a quarter routing and encoding, and about a third HTTP and the runtime. Apart from zstd no function has 5%.
So the wide shape's target of 1.5 times the plain one's CPU is **still missed**, and no single change would reach it.

One run each of `experiments/overload/departures.py`, in ns of the write threads for a record. The build also has the new key and the changes to tables, and these small clusters keep their three departures.

| | ns | Ratio | [Earlier](departures.md#figures) | Target |
| --- | --- | --- | --- | --- |
| Samples at 4, 96 and 480 ranges | 984, 1,084, 1,664 | 1.10 and 1.69 | 1.46 and 2.2 | 1.3 and 2 |
| Plain and wide | 1,605, 5,860 | **3.7** | 2.2 | 1.5 |

The last ratio rose because the plain shape's figure fell by a third. The first two fell because the figure for 4 ranges was a third higher than before, which may be the machine's noise: the other two are about as they were.
