# Placement that settles, and relief before moves

**Problem.** In two runs at full size, placement never came to rest. With 96 ranges, the join's 104 handoffs were followed by 72 more, and one range moved eight times. With 48 ranges, 58 changes of owner followed the join's 36,
and one range had 14 followers. Each move has two nodes load a database, and leaves its queries cold. The logs gave no reason for any move, so the causes below come from the machines' counters and from the code.

**Roofline.** After a join, a move is needed only for a fault, or for a machine that stays weak: about ten in those runs.

## What the runs showed

| Finding | Evidence |
| --- | --- |
| The nodes' own work was even. Their machines were not | At the peak every process used 1.7 to 2.3 cores. Steal was 1 to 34%, in spells of 20 to 100 s, and the machines with most had 10% idle |
| The planner saw room that was not there | It went by the process's share of its cores, about half. The network took another fifth, and the median machine had 21% idle. So any node could take a database or a replica |
| Noise found a gain sooner or later | A move had to gain by the last report and by a moving average. Both were tried for every pair of nodes, many times a second, and the two often cross |
| Replicas called for replicas | A node whose queries queued counted as full, and every other as half free. A new replica is cold and slow, so its queries queued too |
| A range is too coarse a unit | With one or two for each node, a move changes two nodes' load by half or more |
| A standby with steal cannot take over | A slow machine was known after 1.7 s, and relieved after 10. Its standby had 40% steal, and was behind |
| Copies of files filled the nodes that stayed | When 36 writers left, each of the 12 received 110 to 210 MB/s for 25 s, with 6 to 12% idle, and over a third of the queries failed. Five minutes of the peak's files are 37 GB |

## The design

[The manual](../docs/internals/placement.md) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| When is an imbalance real? | A timer on each proposal. Rent or buy, with a price for each move. The extent of each figure over a window | The extent. Noise widens it by itself, and steady figures are still evened finely. Costs are kept as shares of their epoch's, so a ramp or a stall of all does not widen them |
| Should a level count the work as gateway and standby? | Measure it as what the databases do not explain. Leave it out | Left out. Whatever a hot range costs beyond its estimate would be blamed on its node, and the range would tour. The machine's spare cores count instead, for relief, replicas and urgency |
| What does a bottleneck lose first? | A range. Its clients | Its clients. That is about a third of its work by the profile, costs no loading, and spreads over all other nodes |
| How does it lose them? | Close connections. Fail `/ready` | Both. Closing helps only behind a balancer of connections, and one of requests goes by `/ready` alone |
| Which files are copied ahead? | All recent ones. None. Samples, and the rest on spare cores | The last. A file that queries keep missing is copied anyway, after one call for each 2 MiB |

On a shared machine every node finds no idle time. So others count as taking at most twice what a node uses itself, and a light node is never a bottleneck.

## Results

The planner alone, with 96 ranges on 48 members for six minutes, under noise like the peak's: loads that stall and catch up, bursts of queries, and spells of steal up to 40%.

| | Moves |
| --- | --- |
| Before | 187 |
| Now | At most 3, which the test asserts |

## What failed

- **One threshold for a placement at rest.** With steady loads, a gain that had just been missed was found by noise seven minutes later. The old rule had found it at once, by being noisier. A placement at rest now needs a larger gain.
- **Other programs as lost capacity,** relative to the median so that a virtual network cancels out. Reasoned, and not built: on a shared machine the busiest node would look weakest, give its ranges away, and pass the role on.
  So a writer that loses up to two thirds of its cores to other programs loses its clients, and keeps its databases.

## Two more costs of a change of owner

A later run at full size was inside both gates at the calm peak, so each episode stood out. Its build had none of the above.

| Finding | Change |
| --- | --- |
| Queries that came a second before the join's handoffs took 5 s. They had been waiting for room at the old owners, and ran there afterwards: 3,400 reads of unflushed records a second, and 260 MB/s of them | A waiting query is dealt again when its ranges change owners |
| A standby opened a silent owner's database in 0.2 s, and a slow owner's in 1.4 and 1.6 s. A slow writer has more unannounced slots than the three places that were tried, and its slots overtake each other. Either forced a scan | Once two places are found filled, eight more are tried. A slot after the seal is judged by its own footer |
| Copies of files and a flush took the promoted node's cores | [Standbys copy beforehand](whole-file-copies.md#copies-were-the-cost-of-a-failover) |

That the scan was the 1.3 s is inferred. On nine small local nodes, one run each with three slow owners, the slowest opening took 408 ms before and 251 after, and writes were late for just as long.

**Not built: handing kept results over.** They would stay true, since the owner's marks of changes move with the database. But a result is named by all the keys of its task, and a task has all of a worker's ranges.
So the wide selectors, whose results are the dear ones, would find nothing under their new name. In that run, being cold cost a promoted node only 4 to 6 CPU-seconds.

## At full size

One run, with everything above but the new deal of waiting queries, and with others' changes too. Its machines had two to three times the steal of the run before, some over 50%, so the two compare poorly.

| | The run before | This one |
| --- | --- | --- |
| Leaving: the last handoff, after the signal | About 17 s | 9 s |
| Leaving: failed queries, and the acknowledgments' p99 | 2,397 and 1,110 ms | 501 and 593 ms |
| A slow owner's database opened in | 1.4 and 1.6 s | 0.4 s |
| Followers that started over | 5 | 0, and one loaded its series anew |
| Changes of owner between the join and the departure | 36 | 33 |
| Failed queries in the kill's phase | 5 | **1,590** |

**Placement did not come to rest.** Most moves were urgent ones, away from machines that lost half of their time, and back to those once they were empty. The killed node and its standby both had one of the heaviest ranges.
The log of moves showed three faults, whose fixes have been tested only in the planner and the simulation:

- **Relief was too eager and too slow to end.** Five seconds under a quarter to spare were enough, which a flush can cause. Such nodes held all places while one with heavy steal made most writes late for 10 s, and two stayed out of the balancer when the surge filled all twelve.
  It now needs under a fifth, goes to the worst first, and ends at once when it is not needed.
- **An empty node took a database for any gain,** even with a sixth of its capacity, and lost it again. It now needs the usual gain.
- **A pair of ranges was passed on** from node to node, for gains of 5 to 10%. That now needs 15%.
