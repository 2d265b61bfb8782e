# One index of waiters

**Problem.** With 1,000 tenants, [queries waited beside idle cores](bugs/many-tenants-wait-beside-idle-cores.md), and a backlog made its node slower for good. With one, [a timer refused queries](bugs/queries-are-refused-while-a-backlog-drains.md) that would have been answered.

**The limit.** A node with waiting queries has no idle core. Only the excess over its capacity is late, and nothing fails that can be worked off before its client leaves.

## The index

A waiter fits while its *crowd* is under the room, and that is a sum of what its text, its shape, its tenant and the node hold. The old order was the oldest of those that fit, which only a walk can find.

| Option | Verdict |
| --- | --- |
| One index by age, in which a waiter that does not fit is parked on the group that is full | Not built. It needs a separate limit for each group, and two tenants' floods would then fill the node |
| A priority that the querier works out and sends along | Not built. A querier sees a 48th of the load, and its counts include waits at every other node |
| **The smallest crowd goes first.** Each group is listed in the next larger one by its own first waiter | Chosen. If the first does not fit, none does, and a change of counts moves three entries |

The late have an index of their own, which is served only when no other waiter fits.
A waiter that leaves takes itself out, where every 10 ms all were looked at. Credit is read off counters, where each reply looked at every shape.

## The pace

| Room grows with | Verdict |
| --- | --- |
| What the node has finished, for every query | One outside trial gave 1,295 of 1,300 a second. But 200 quick queries would make lasting room for 200 dear ones, which would all time out together |
| The same, only while nobody waits | Not built. The room would shrink just when granted room begins to lapse |
| **The same, but only for queries that have used under 4 ms here and are not late** | Chosen. Pace matters only where a task costs about as much as a call for room. A dear query counts in full within milliseconds |

`experiments/overload/stopped_tenants.py --queries 1100 --stop 2` stops both nodes for 2 s. Each cell is answers a second, and those within 1 s of reaching their node. These are unoptimised builds, one run each.

| | Before the stop | The next 4 s | 4 to 8 s | 8 to 12 s | 16 to 20 s |
| --- | --- | --- | --- | --- | --- |
| Lines for each shape | 487; 378 | 142; 13 | 152; 16 | 2; 0 | 62; 6 |
| One index | 1,143; 1,143 | 1,452; 1,110 | 1,152; 1,022 | 1,206; 1,206 | 1,077; 1,077 |

## The order, and whether the protocol is needed

These are from the simulation of admission, on two seeds that no test uses. Clients wait 10 s and try once more. A cell is the share of all queries that failed or took over 1 s, in percent.
The first three loads are 1.3 times the capacity of 12 nodes for 12 s. *Varied* is 30 shapes whose tasks take 0.5 to 30 ms, on one, four or all nodes. *Dear* is 100 ms on four of 16 nodes, at twice the capacity for 16 s and then at 0.8.

| | Panels | Varied | Varied, 1,000 tenants | Dear |
| --- | --- | --- | --- | --- |
| Lines for each shape, whose lock costs nothing here | 15, 17 | 2.1, 2.3 | 12, 10 | 53, 55 |
| One index | 16, 16 | 2.0, 2.1 | 11, 13 | 64, 56 |
| The late go oldest first | 16, 16 | 2.0, 2.3 | 12, 14 | 59, 61 |
| Those in time always go oldest first | 15, 14 | 2.2, 2.3 | 11, 9 | 66, 66 |
| Those in time always go newest first | 16, 16 | 1.9, 2.2 | 14, 13 | 63, 57 |
| A query that another worker has chosen does not go first | 17, 16 | 2.1, 2.3 | 8, 7 | 64, 61 |
| Only one worker is asked, and the others just get their tasks | 16, 16 | 3.3, 6.8 | 14, 12 | 70, 70 |
| [No protocol](../experiments/tasks-without-asking): each task waits at its own worker, and then runs | 38, 39 | 4.0, 3.7 | 33, 29 | 83, 83 |

- **The protocol is what makes nodes agree.** Without it each full node picks its own lucky queries, and a query needs luck at all of them. Twice as many were late, and 4 to 60% failed where 0 to 17% did.
  With it, a query that one node holds back costs the others nothing, so about the excess is late in any order. For panels that is 15%.
- **Wrong guess: that the late should go oldest first, to save them from their timeouts.** The little room that is left then goes to queries whose clients are about to leave. In a flood of dear queries 16 to 18% of the work was wasted, against 2%.
- Going first for a query that another worker has chosen gained nothing, so that field of the call for room is gone.
- Letting in at most ten late queries at once changed little: 12 against 14% for 1,000 tenants' tiny queries, and nothing elsewhere. It was not kept.

## Which queries are late

**The first index made one tenant's surge worse.** On seven real nodes of one core at 1.4 times their capacity, 734 queries failed where 2 had. The simulation had missed it, since its shapes were equally frequent and had one operand.

- The two operands of a join each asked for room. The room kept for the first raised the crowd of the second, which then stood behind every other shape. 636 of the failures were one such rule. Operands now ask in turn, so a worker is asked once.
- The smallest crowd gave each shape as many places. So the frequent cheap shapes were late, and the rare dear ones never. In the benchmark a tenth of the queries is a third to a half of the work.

The simulation was given the 21 shapes of that run, with their counts, costs and operands. Each load lasts 22 s. A cell is the share that failed or took over 1 s, and then the share that failed, in percent, as the mean of two seeds.

| | 7 nodes of one core at 1.4 | At 1.15 | 12 of four cores, one of them at 0.3 of its speed and 1.4 of its capacity |
| --- | --- | --- | --- |
| Lines for each shape | 36; 5.9 | 18; 0.8 | 13; 1.0 |
| One index | 42; 10 | 19; 3.4 | 12; 0.9 |
| Operands ask in turn | 40; 9.9 | 21; 1.8 | 12; 1.4 |
| And a shape that keeps pace no longer passes a full room | 29; 5.1 | 13; 1.0 | 12; 1.1 |
| And the dearest wait, by their true cost: the bound | 14; 4.1 | 6.1; 0.9 | 8.8; 2.4 |
| Instead, by their mean cost at the worker in the last 200 ms | 22; 4.3 | 8.0; 1.0 | 13; 1.4 |
| In the last second, in units of 4 ms | 17; 4.0 | 7.2; 0.9 | 11; 2.5 |
| **In the last second, against the node's mean, and by their share of the node** | 17; 3.9 | 7.0; 1.0 | 9.8; 2.3 |

**It is a trade.** Half as many are late. But the same dear shapes lose each time, so where one node stays full for longer than a client's two tries, twice as many fail. Each shape still gets about one query a second, since its costs are then forgotten.

- Costs in absolute units shrank everybody's room, and panels beside a flood of parsers had a p99 of 2 s. Against the node's mean, an ordinary shape and an unknown one are equal.
- With no term for the share, a flood of very cheap queries would starve every dashboard. With the share alone, the largest cheap shapes are late again.
- A flood of unlike dear queries has no handicap, so a shape that is cheaper than the mean and keeps pace still passes the long queries.
- **Wrong guess: that broad queries then starved for want of agreement.** On 48 nodes only 14 to 37% of them were answered. Sparing them the handicap at all workers but the first gave 19 to 27%.
  The cause was room kept at 47 nodes for late ones. Now a late query crowds only other late ones, which gave 41 to 46%.
- Small tenants' shapes are seldom seen twice in a second, so they have no handicap. Costs by shape across tenants gave 14% against 34, but the querier would have to keep them, and one tenant's queries would decide another's place. That was not built.

## What waiting costs

With all of that, a real surge still had 41% late where the simulation had 17%, and the simulation gave 45% once a call for room cost it 0.3 ms and not 0.05. The threads of the sockets had 1.7 of the 7 cores, and the queries 2.2.
That build asked both holders of a range at once, and made three calls for room for each task.

- **Late queries ended the credit of all.** So new queries asked, and were let in at once. Credit now says apart whether late ones must ask. In the simulation of 48 full nodes, the calls for a task fell from 1.0 to 0.3.
- **Each waiting query watched its worker by itself,** and woke eight times a second to share a ping. Two runs with 2,100 and 6,800 calls a second differed little in those threads' time, and a profile was mostly polls of timers. So the backlog probably cost more than the calls.
  Queries that have waited half a second now share one watch for each worker.
- Asking only the longest line changed nothing in the simulation.

On a slower machine, the last build answered 1,328, 1,309 and 1,291 of the outside test's 1,300 a second. After the stop of 2 s it was near its capacity, with 1 of 8 cores idle. About as many answers as new queries were in time,
and 340 to 900 of the backlog ended unanswered, probably as their clients left. **The handicap and the shared watch have no clean measurement alone on real nodes.** Other work took a third of the cores in three runs, and a mistake in the script lost the figures of twelve more.

`scene.py --schedule surge --writes 0.5 --queries 2.4` fills seven nodes of one core for 22 s. A cell is the share of late queries in percent, and how many failed. The last row also has both holders and the resting flushes.
The same load needed from 4.7 to over 6 cores as the machine's other work varied, so these runs show no gain.

| Seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Lines for each shape | 46; 2 | 45; 476 | 39; 22 |
| The first index | 47; 734 | under 1; 0 | 17; 6 |
| The last build | 14; 0 | 51; 2,718, with 7% of the cores taken by other work | Not run |

**Still open.** After a surge of dear queries, 28% of the new ones are late while the backlog lasts. Giving late queries the last turns on a core made that about a third better in an earlier trial, and made bursts worse.
