# One test for slow nodes

**Problem.** A writer whose store was 600 ms slower made every write late, and was never moved. Three tests for cordons, shunning and drains each had thresholds of their own, and it passed under all of them.

| Option | Verdict |
| --- | --- |
| Each writer reports its own delays | Not built. It misses the network, and whatever waits in a starved node's sockets |
| Probe every node all the time | Not built. A PUT and a listing a second cost $311 a month for 12 nodes |
| **Gateways report each writer's delay, and probes run only on suspicion** | Built. All kinds of work go through one comparison with peers, and one cumulative sum |

A verdict goes straight to the standby, since the next map may be a second away. [The manual](../docs/internals/placement.md#slow-nodes) has the rule.

## Results

The time from the fault until the last write that took over 500 ms was sent. The target is 2 s. The real runs had 12 nodes, or 4 for CPU, on three shared cores at a light load. The simulation has 12 seeds, of 2 to 12 nodes.

| Fault | Before, one run | Real processes | Simulated | Simulated, with the test and no standbys |
| --- | --- | --- | --- | --- |
| The store is 600 ms slower | Never: 100% late | About 1.5 s in four runs, and 4.5 s in one | 1.4 to 2.6 s | Median 3.4 s |
| It stops 1 s in 3 | Never: 32% late | About 0.5 s in two runs | 0.3 to 0.5 s | 6.7 s |
| It gets half of the CPU that it used | Not run | Cordoned after 2.5 s in one run. **Not in 15 s in another,** with 42% late | 1.5 to 3.4 s | 9.3 s |

The run of 4.5 s was decided by probes. It was the third fault in one cluster, so its victim had probably taken the first one's databases, and was excused for them. In the run that was not relieved, the peers
shared two full cores, which probably raised the limit. Neither cause was checked. The CPU case needs a run on separate machines.

## What failed

- **Reporting a delay for as long as it was the latest.** One late slot counted in three rounds, and cordoned sound nodes. Each is now reported once.
- **Taking any quick peer for a control.** With a tenth of requests failing, or at the end of an outage, some peer is always lucky. A throttled member is now no control, and a probe is the better of two.
- **Probing while all were throttled** raised uploads from 1.7 to 2.5 times the usual. No probe is sent without a control.
- **Twice the peers' longest delay as the only limit.** A starved node made 35% of writes late and was not cordoned. Milder lateness now counts half.
- **I expected replies to be enough.** A badly starved writer stops replying, so a missed deadline counts too, and a control need not be of the same round.
- **A node that had just stopped took databases back,** and the next stop made writes late again. A paused coordinator even gave them to itself, before its own heartbeat told of the pause.

## Links that work one way

The old code tried to find out which of two nodes was at fault, which cannot be done. It need not be: if the one that can be called owns the databases, both serve. So a newcomer takes the office from
a lone coordinator that can call it. It still has to leave its address in the bucket, the only channel that it has. The invitation must follow a whole round trip, or two halves of a cut take turns.
Calls in both directions over one connection would end the whole family, and were not built.

## Rules in detail, at `025adb94`

Nearly every write waits for every owner, so one slow node would make all of them late. One test finds it. A node's work is *late* if it takes
twice as long as the longest of a peer's in the last 8 to 16 s. So if all nodes are slow, none is late, and nothing moves.

| Work | Measured by | Peer | Never late under | Cordoned after | Shown as |
| --- | --- | --- | --- | --- | --- |
| Writes, less the wait for the tick | The median gateway | The median owner | 0.4 s | 0.6 s of lateness | `slow` |
| Running at all | Its own heartbeat timer | The median node | 0.4 s | 1.1 s, in at least two stops | `slow` |
| Answering pings | Three other nodes, of which one is enough | The best node | 0.7 s | 2 s | `unreachable` |
| A small PUT and a GET | A probe, once a PUT of its own has taken 0.6 s | The best of three | 0.6 s | 1.8 s | `store` |
| A listing | A probe, once one holds up an opening | The best of three | 2.4 s | 6 s | `store` |

A cordoned node loses its databases to their standbys at once, follows none, and gives up the coordinator's office. It fails `/ready` too, unless it is only `slow` and fewer than five
others would share its requests. It is tested further, and gets work again after 20 s in which it would have made no write late, or 3 s of answered pings. That time doubles, up to four times, if it is cordoned again within 10 minutes.

- A write that takes over 5/8 of the limit counts as half late. Among peers that are on time, two late ticks in a row are enough.
- Against a node that uses 80% of its cores, or a fifth more than the median owner, only its wait for the store counts.
- While the median owner's writes take over 0.75 s, no node is found `slow`, and the cluster does not count as calm.
- Late writes do not count against a node that is opening a database or has just had a PUT refused. Nor do they against one
  that took a slow node's databases, until it has been on time for 15 s. Probes still count, and take about 4 s.
- At most a third of the nodes are cordoned, and never the last writer, unless they are unreachable. Any further slow node keeps what it serves, and gets nothing more.

Nodes must be able to call each other both ways. If only one of two can call, the other owns the databases, and both serve.

## Under load

At the incident's peak, on 12 pinned cores, the slow machine made 1.7, 2.3 and 2.5 s of writes late in three runs. A trace of every reading showed four faults that light load had hidden.

| Found | Change |
| --- | --- |
| The taker of a slow node's databases was excused for 5 minutes, and so was anyone that got one of them later. Such a node was slow for all 15 s of its fault | The excuse ends after 15 s on time |
| A request for labels is answered in a millisecond, and overwrote the delay of the slot beside it | It is no reading |
| A saturated peer was a control by its wait for the store alone. So in a cold start that overloaded all, four sound owners were cordoned in 40 s, and each failover added work | Controls count whole. Nobody is slow while the median owner is 0.75 s late, or for using a fifth more CPU than it |
| A cordoned node stayed in the load balancer, and made 3% of all writes late | It fails `/ready` if five others can share its requests |

One late slot shows in two rounds, since gateways report at different moments. That is why a verdict needed three readings. But each gateway reports it once, so two late reports from the same gateways are two slots, and two are now enough.
The simulation's time until the last late write, in 12 seeds:

| Fault | Three readings | Late past 240 ms or twice the peers' mean, weighed by the excess | Two slots in a row |
| --- | --- | --- | --- |
| A third of its time, and a store 300 ms slower | 1.2 to 1.9 s | 1.2 to 1.9 s | **0.8 to 1.3 s** |
| A store 600 ms slower | 1.5 to 2.1 s | 1.5 to 2.1 s | **1.2 to 1.6 s** |
| Half of the CPU that it needs | 1.2 to 4.2 s | 1.2 to 3.9 s | 1.4 to 4.4 s |

The last column also has a promotion that is one round trip shorter, which by another fault's figures accounts for about 0.3 s. So two slots alone gain 0.1 to 0.2 s. The middle one was dropped: it gained nothing, and cordoned sound nodes when a tenth of requests failed.
So did two slots in a row, about once in an hour of five nodes. I tried twice to infer from the peers' history that the store was erratic, and each try only made that rarer. The writer knows that its PUT failed, and now says so.

Failing `/ready` exposed another fault in the random simulation: an outlier that had waited for a place was cordoned 15 s after it had recovered. A cordon now begins only on fresh lateness.

**Still missed: a node that loses CPU and keeps up.** With half of its time, one was not cordoned in 15 s, in which about 2 s of writes were late, against 1.5 s in a stretch without that fault. Its readings were mostly normal.
Probably its parts miss their tick, and the wait for a tick is taken off every reading. Counting from the tick that the gateway aimed at would show that, but would also raise the peers' longest delays. It was not tried.
[Timing the process's stops](one-allocator.md) has since found it.

At full size these guards were not enough. [Late writes now only accuse a node](load-is-not-slowness.md).
