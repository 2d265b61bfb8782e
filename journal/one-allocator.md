# One allocator, and checks that load cannot fail

**Problem.** Four controllers moved the same databases: cordons, evening, the number of owners, and replicas. Each had timers that waited for the others. Cordons went by late writes, which load causes too, so [each false alarm had added an excuse](load-is-not-slowness.md).
At full size they still cordoned a sound writer 5 s into a cold start, and missed slow ones for as long as the cluster was behind. Added writers first logged after 15, 20 and 30 s (half, nine tenths, the last).

**Roofline.** A join is the node's start, a map that admits it, one loading, a map that hands over, and the handoff: about 3 s and the loading. A slow machine can be known after two small PUTs, or a second of stops.

## The design

[The manual](../docs/internals/placement.md) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| When is an imbalance real? | A timer of 30 s, reset by every fault and every change of members. Or a cost that is an interval, between its last report and its moving average | The interval. A move must gain at both ends, so a cold start or a fault blocks moves by itself, and an empty taker never waits |
| How is a stopped process told from a busy one? | A timer, less the thread's wait for a core from `schedstat`, and less steal | Built. It wakes 100 times a second |
| How is a slow store told from a full link? | A small PUT, on the connections for control | Built. It is sent only after a slow PUT of the log, and peers' ordinary PUTs are its control |
| Are a node's cores its own time and the idle time? | Exact on a machine of its own. But a virtual network and steal took up to half of a busy node, and on a shared machine the busiest node looks largest | Only under a third of its cores, and it then counts as half |
| Should a cordon be a series of handoffs? | A handoff needs the slow node's help, and a loading | No. A cordon remains, as a capacity of none |

## Results

Time until the last late write, in the simulation's 12 seeds. One run of each build.

| Fault | Late writes with a proof | Checks of the machine |
| --- | --- | --- |
| A store that is 600 ms slower | 1.4 to 1.9 s | 1.6 to 2.2 s |
| A third of its time, and a store 300 ms slower | 1.4 to 1.9 s | 1.1 to 1.5 s |
| Half of the CPU that it needs | 1.4 to 3.5 s | 1.1 to 2.0 s |
| It stops for 1 s in 3 | Under 0.2 s | Under 0.2 s |
| Half of its time, and it keeps up | Never | Under 2 s, in one seed |

Real processes on three shared cores: 3 writers became 12 under 2% of Larkspur, and one was later stopped for 30 ms in 60. The old build is ac4d8574, and differs in much else.

| | Old, one run | New, four runs |
| --- | --- | --- |
| The added writers own after | 7.0 to 9.6 s | 5.1 to 7.3 s |
| Handoffs in the next 35 s | 0 | 0, in the two runs that counted them |
| The stopped node is cordoned | Not in 10 s | After 1.7 to 2.0 s |

At full size, one run cordoned nobody in its first 320 s. Of the 36 current ranges that moved at the join, 29 had opened on their new nodes within one 10 s bucket, and 7 in the next. The 61 moves of a pending epoch came after them.
That run had many other changes, and the gains of loading at once, of loading one range at a time and of loading in the takeover class were not measured apart.

What followed is in [placement that settles](settled-placement.md).

**It is no smaller.** The estimate was 800 lines and 10 numbers. Health fell from 769 lines to 511, but placement rose from 1,292 to 1,385, and measuring the machine from 174 to 381. Named constants fell from 54 to 38, and the table of checks still has 21 numbers.
What went is state: no timer decides a move any more, and no node is excused.

## What failed

- **Steal as a plain share of the cores.** In that run one machine lost 37 to 53% for minutes. It kept its ranges, and 42 to 65% of all late writes waited for it. Half of a machine is worth much less than half: what is left first does a gateway's and a standby's work.
  Its steal counted only by its least in 15 s, and a node's only range never moved. Now the mean of 8 s counts, from nothing at 20% to a tenth of a node at 55%, and is remembered for minutes, since an idle guest shows none.
  In the run's traces, 8 of 48 machines were over 30% for 10 s at some time, so a cordon for that would have been too much. This rule is tested only in the planner.
- **Single moves alone.** While two hot ranges warmed up on one node, the others evened their small ones, and then none was low enough to take a hot one. The allocator now also tries giving one away and letting the taker pass small ones on.
- **Counting every stop over the peers' worst in full.** Where all nodes stop now and then, one was cordoned for stops of 137 ms against 95. Only the excess counts now.
- **Two late probes in a row, and nothing between late and well.** A store that was 200 ms slower passed a third of its probes, and each pass closed the case for 1.5 s. One seed took over 12 s. A probe that is slower than the peers' PUTs now keeps it open.
- **Hurrying every load on a node that owns nothing** put a lone standby's ahead of its queries. Only a writer's replicas are hurried.
- **Probing a node that had just been stopped** blamed the store. A member that has lately stopped is no control.
- **Planning at once made a new owner before its standby had joined.** It borrowed an old one, and the old owner's databases then changed their standby. The smaller log now changes.

## Not tried

When each of an owner's ranges gets a node, the hottest need not be among those that leave. Keeping it gives the same levels, and spares the longest loading and the refill of its cached series. Today it leaves first.

A program that takes under two thirds of a node's cores is not seen, unless the node's queries queue. The old test found some such nodes by their falling use of CPU.
