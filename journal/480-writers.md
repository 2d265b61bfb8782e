# What gave way at 480 writers

**Problem.** 480 processes had never settled. Evictions, moves and candidates [had since been bounded](placement.md#480-writers), but only in tests of the planner.

`experiments/many-nodes/writers.py` starts 120 nodes in three zones, grows them to 480, cuts over to 1,920 ranges, kills the coordinator's zone, and stops all but 120. Four of the nodes take about seven writes a second, each of which reaches nearly every owner.
Every answer is checked, and every sample is audited. These are single runs of 480 processes on 16 cores, so each node had a thirtieth of a core. All three audits were exact.

| Longest write | First run | With relays, and the fix below | With relays that join news | In the simulation, which has no CPU time |
| --- | --- | --- | --- | --- |
| Growing to 480 | 126 s | 1.35 s | 0.43 s | 0.40 s |
| The cutover | None was acknowledged | 3.3 s | 1.6 s | 0.40 s |
| Steady | None was acknowledged | 0.56 s, with a p99 of 0.45 | 0.42 s | |
| 160 nodes killed | None was acknowledged | 6.6 s | 1.2 s | 0.62 s |
| 200 more stop at once | Not settled in 50 s | 29.5 s, and two queries failed | **18.7 s** | 0.40 s |
| Open files of the median node | 937 | 326 | 266 | |

The second run also started 16 processes a second, where the first started 360 at once. The third also has quicker promotions and other work on placement. So the columns do not show the relays' gain alone.

**News of a takeover went to every member.** Each promotion and each handoff of one database called all 480. The starts starved the cores, standbys took over by mistake, and each opened 480 connections, which starved them further.
Now a cluster of over 64 tells one member of each 64, in its own zone, which tells the rest. That left the number of messages as it was: 1,600 handoffs times 320 members, when the cluster shrinks. So a relay now also joins what it hears within 200 ms.
Shrinking still misses by far on processes, and not in the simulation. The likely cause is that all those handoffs share 16 cores. It has not been profiled.

**One database took no writes for 126 s.** Its standby had hung up in the middle of a handoff and then failed, and the owner told nobody that it had stopped. An owner now reports that.

| With 120 and 480 nodes, in the second run | Median node | Busiest |
| --- | --- | --- |
| Millicores | 26, 18 | 130, 306 |
| Open files | 152, 326 | 594, 1,765 |
| The map | 5 kB, 41 kB | |
| Read from the bucket, kB a second a node | 17, 10 | |

So a node's cost grows at most with the cluster, and not with its square. A gateway still has a connection to every owner, so a cluster of this size should have few gateways.

**Left as it is.** While the map stalled in the first run, over 50 newcomers stood for coordinator at once, since newcomers draw one of only three places in line. Handoffs from nodes that stop are not bounded either.

## Elections and relays in detail, at `025adb94`

An election is a compare-and-swap of the map. A member whose heartbeats go unanswered first canvasses the others, the deputy at
once and the rest in order of id, ten in the first second and twice as many in each next. Their replies tell it who is alive, so its first write can give out the lost databases.

| A candidate stands | When |
| --- | --- |
| After one lease | Most members cannot reach the coordinator either |
| A second later | No member that it reaches can, and the map has not changed: the other side has lost the bucket |
| After 5.5 s | The map has not changed, as when the coordinator cannot write |
| At once | The office is vacant, or its holder was this node's last process and had no deputy |
| Though it is off the map | Its side of a split is larger than the one on the map. So must that of a member which the coordinator has never answered. |
| It is invited | The coordinator is alone on the map, and cannot be called |

A coordinator that loses most members together waits 1.5 s longer, so that they can replace it if it is the one cut off.

**Invitations.** A newcomer that a lone coordinator has not answered for 5 s writes its address to `scratch/newcomer`, if it has that one's roles.
The coordinator calls it there, and if that works, the newcomer takes the office and the other joins it.

**Joining.** A copy of a bucket lists the original's members. So a new node calls the coordinator only to see whether it finds an
object that the node has just written. It calls any other member of its first map once a later generation says that the coordinator has heard it.
Requests and tasks name the member that they are for, and another node at its address refuses them.

**Relays.** A member that has not answered for a second is probed, directly and through up to three others. If only another
reaches it, all calls but heartbeats go through that one until it answers again. A relay forwards only directly.
If no way has reached an owner for 12 s, a task that needs it fails, and its querier tries another worker.
A gateway whose heartbeats fail asks up to three others to have a dormant database woken, or the horizon moved.

A query's request starts with its tenant, age and use so far, from which the other node takes its place in the order and its deadline.
These, and tasks' envelopes, are MessagePack with named fields. A connection is replaced once its packets have gone unacknowledged for 1.5 s, or it has owed a reply and been silent for 5 s.
