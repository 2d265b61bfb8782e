# Spare ranges, dealt by load

**Problem.** New writers waited 145 s for an epoch, so the old ones had to be large enough for a whole surge.
[An earlier trial](spare-ranges.md) of four ranges a writer spread the load in 13 s, and lost on PUTs. One log for each writer removes
that cost. The target is 20 s, with max-future at 10 minutes.

## Joining

The floor is a node's start, two map writes a second apart and a handoff: about 4 s. A new member also has to stay 2 s.

| 12 writers become 48 | Until all write | Longest write |
| --- | --- | --- |
| One range a writer, by a cutover (simulated) | 145 s | |
| Four, simulated, the nodes starting over 3.6 s, three seeds | 9 to 11 s | 482 ms, shrinking included |
| Four, real processes on three cores in all, 1% of Larkspur | 7.3 s | 670 ms while 36 processes start on those cores; 470 ms as they leave |

All successors are named in one write. While nodes are still joining each takes one database, or the first would take four and pass
three on. In the simulation no database moves twice.

## A horizon that follows senders

An epoch starts at the horizon, so a max-future of 10 minutes would have put every cutover 10 minutes off. But the horizon only has to
be past the records that are accepted. It now stays 2 minutes ahead, and a gateway that holds a later record asks for more. That costs a
fast sender's first request one map write, and cutovers are late only while such a sender exists. Keeping it closer still was rejected:
it is also how long writes outlast a missing coordinator, and how long introductions have.

## When not to balance

A new cluster's ranges are of equal width, since no key is known. At 3% of Larkspur the busiest had 1.75 times the mean bytes, and 4
times while labels arrived. An epoch cut by sampled keys had 1.13.

The first design therefore cut anew 8 s into the first load, and compared writers every 20 s. On twelve machines at full load that was a
mistake. A cutover creates every series again, and it came while the nodes were still creating them the first time. Handoffs between
overloaded nodes added replays. Both ran on figures that the backlog had distorted: labels dominate a database's bytes for a minute after
it opens. So the early cut is now only for writers that use under 13% of their cores, and any other change needs an imbalance that lasts
and cores to spare. The price is that a cluster which meets a surge in its first 15 minutes has ranges of equal width, where a hot
metric name lies on four.

Not built: holding the first writes until keys have been sampled. It would make the first epoch even, but stalls them for about 2 s,
and a real cluster's first data is a trickle that says nothing about its load.

Two more wrong figures moved databases for nothing. An owner that had stopped for its successor reported no load, which left one of 12
writers with 1.6 times the mean after 36 had left. And a load that has just begun reaches ranges at different moments, which gave 2.7.
Loads now stand through a handoff, and for 15 s after their sum doubles.

Bytes alone also undercount samples, which were about 15% of the bytes and, by the roofline's figures for each record, 40% of the
writes' CPU. They count four times. Queries' CPU is not measured for each range, so a name that is small but much asked for is not split.

## Hundreds of nodes

`experiments/coordination/many_nodes.py` on one 32-core machine, one run each, with the store at 20 to 200 ms. The load is the same in
each row: 4% of Larkspur through four gateways, with no queries. Every cluster was ready in 8 s, and none lost a lease.

| Nodes | Ranges | Map | Idle: median node, coordinator | Loaded: all nodes, median node | Sockets: median, coordinator | PUTs a second: idle, loaded |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 48 | 1.7 kB | 0.007, 0.016 cores | 0.85, 0.047 cores | 34, 52 | 0.3, 44 |
| 48 | 192 | 6.5 kB | 0.006, 0.036 | 1.71, 0.022 | 33, 135 | 0.3, 173 |
| 200 | 800 | 26 kB | 0.006, 0.10 | 4.71, 0.017 | 33, 491 | 0.3, 720 |
| 480 | 1,920 | 63 kB | 0.006, 0.21 | 9.98, 0.017 | 33, 1,058 | 0.4, 1,775 |

Coordination is no obstacle to 480 writers: a member's cost is flat, the coordinator's is 0.4 millicores a member, and the map takes
about 33 bytes a live range. A member talks only to the coordinator, one witness, and the owners that it has work for.

The write path is what grows. Above idle, a record took 5.2 µs on 12 nodes and 49 on 480, but three quarters of that is each writer's
fixed 11 millicores for a PUT a tick, which a real load hides. The rest is the gateways, at about 0.45 cores each against 0.12, because
each sends to every writer at every tick. With 480 gateways, every node would send and receive some thousands of messages a second and
hold a connection to each other, which by these figures is about one more core a node. So 480 writers are within reach on nodes of 4
cores, at perhaps twice the CPU a record. That is arithmetic. Two runs of 480 nodes with each gateway at its full share, with four ranges
a writer and with one, kept no figures but the machine's CPU time, which was alike: 1,198 and 1,256 s.

If that core matters, the next step is a second level of gateways, which [all-to-all.md](all-to-all.md) weighed for 48 nodes and dropped.

## Wanted writers

Write bytes asked for 17 writers under Larkspur and saw no query. Each node now reports its CPU time over a third of its cores, or its
tables' memory over 70% if that is more. A third is the share at which a tripled load still fits. By the measured 10.6 cores it asks for
11 nodes of 3 cores, and for 32 to 46 in the incident.

## No cutover for memory in a cold start

An epoch is renewed when flushes leave a table large, which was meant for the series of departed pods. The first epoch has no start, and so counted as old enough at once. With half of the writers owning, a cold start at a third of Larkspur opened
an epoch 11 s into the load, and every live series was then held twice on nodes that were already behind. A surge could do the same to any epoch of six hours. Now the table must stay large for 15 minutes.
