# Offering a task to the next node

**Problem.** In the full incident 17% of queries failed while 82 of 192 cores idled, since a range's tasks ran only on its owner.

| How a querier finds a free core | Result |
| --- | --- |
| Loads that ride on replies or heartbeats | Not built. Each of 48 queriers sends a given node a few tasks a second, so its figures would be older than the queues |
| **The worker declines, and says how long its queue is** | No state to keep. A decline costs one round trip, and a cluster of 48 that is all busy is asked at most 11 times for a task |
| The standby always first | On 12 nodes, in one run each, the busiest node fell from 1.68 to 1.49 times the mean, for 25 more GETs a second and 15% more CPU in queries. Calm hours set the bill, so the owner stays first |

## One hot metric

`experiments/followers/hot_metric.py` sums 3M samples of 10,000 series up to the last acknowledged scrape, with ten clients for each node, and checks every answer. None was wrong.
Each node has one core, and the store and the clients share those three. The versions took turns on a busy machine.

| Right answers a second | One node | Three nodes | Ratio | 503s in 30 s |
| --- | --- | --- | --- | --- |
| a5ff6f4 | 50.8, 44.3, 51.7 | 39.4, 38.9, 37.0 | 0.78, 0.88, 0.72 | 301, 304, 322 |
| With offers and replicas | 43.3, 47.1, 48.5 | 102.6, 116.1, 125.4 | 2.37, 2.46, 2.59 | 0 |

So one run of three met the target of 2.5. The added nodes gave their full share in their first 5 s. Offers and replicas were not measured apart, and these runs came before
the bounds below. [Later runs](query-overload.md#one-hot-metric) are lower.

The third node was then killed or stopped under that load. The longest query took 876, 904 and 826 ms. The two that were left shed 14, 9 and 0 queries in 10 s, with no idle core between them.

## Moving tasks too eagerly

At first a node declined after 30 ms of any queue, and an owner above half of its cores. Replicas came at 40% busy, and were asked before the owner. That served one hot metric, and
ruined the incident: 24 nodes of one core used 21 cores at the peak, against 6.6 before standbys and offers, and made 900 GETs a second against 60. A smaller run had 17 declines for each query, and
25 ms of CPU for each against 10. The likely cause is that a moved task misses the caches of files and results, which makes more nodes busy, which moves more tasks.

The first cure was thresholds: a node declined only with three queries waiting for each core, after 500 ms of queueing. Replicas come at 75%, and a node has at most two.
A benchmark of one metric, with cached results turned off, could not have shown the fault.

## Moving only where it helps

With those thresholds, three owners of one core stayed at 100% for 11 s after nine idle nodes had joined, and 79 queries failed. A node that holds nothing must be sent the unflushed records.
For that the owner matches the labels, spells and compresses new series, and copies every chain, which is most of a plain query and several [hot ones](hot-selectors.md). So moving a task relieved nobody.

- A task about the present now goes only to a follower. One about files may go to any node.
- The offer carries the longest queue that its taker may have: a third of the owner's. If none takes it, the owner does, and not the least busy. So even load moves nothing.
- A standby keeps lines and spans compressed. When a promoted node's searches spilled to its new standby, that had to unpack 250 MB, and its own spilled to a third. A standby that owns ranges now takes only PromQL.
- With no spill to show it, an owner reports that its queries queue, and that earns it a replica.

With 30 clients a node, two nodes then gave 1.78 and 1.70 times one node's answers on the hot metric. The price is that the owner keeps the longer queue: 2 to 3% of those queries were shed.

Sending half of the selectors to the standby at all times was weighed, and not built. It would even out owners and idle standbys, and leave half of the caches warm at a promotion. It would cost GETs in calm hours.
[dashboards-in-the-incident.md](dashboards-in-the-incident.md) has the runs.

## Wrong guesses

- My first run showed 16 answers a second on one node, and so a gain of eight times. That node had not yet flushed, and reads this metric about three times as slowly from memory.
- A replica was at first added only where holders looked busy and the candidate idle. But tasks spill at once, so the candidate is soon busy too, and an owner whose cores other programs take never looks busy. A node that runs spilled tasks now becomes a replica.
- I sent remote reads to followers whenever a database had replicas. Moves make replicas too, and their reads then waited for GETs while the owner idled. Now only a declined task asks a follower.

## Rules in detail, at `025adb94`

An owner declines once queries have queued there for 500 ms, and over three wait for each free core. A follower then takes the task if its own queue is at most a third as long.
Otherwise the owner must. A standby that owns other ranges takes only PromQL. So in a cluster that is evenly busy nothing moves, and no cache is lost. A task that ends over six minutes ago needs only files, and may go to any querier in the same way.
One that is shed is offered once more, to those that have no queue.

A task goes elsewhere if its node fails. After 150 ms the node is pinged, and if it is silent for 250 ms more, a second node runs the task too.

A task that looks back over 20 minutes, and has used a second of CPU or fetched 330 MB, starts over. Its node keeps the newest stretch of time, and gives equal
stretches to the idle queriers that have no part in the query. That holds for graphs, searches of lines and searches of traces. An instant query is not shared.

**A follower's answers are exact.** Before each read it asks for the owner's position, which the owner gives only once it
knows that it has not been replaced. Reads that wait share that call. The follower then waits until it has applied that position.
The slot's GET is already under way, so most reads wait for none. After 400 ms, or while it is loading, a follower reads from the owner.

## Sharing a scan

Cutting a task by keys would need no help from the languages, but the blocks of lines are not in key order, so each piece would read much the same blocks. Files are bounded in time, so a heavy search
is cut into stretches of time. Their replies are taken in order until the limit is met. Random queries give the same answers with and without it. Its speed has not been measured, and instant queries are still not shared.
