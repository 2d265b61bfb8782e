# Who owns, who follows, and in which zone

**Problem.** [fewer-logs.md](fewer-logs.md) asks for six logs on twelve nodes. The busiest node used 1.9 times the mean CPU, where 1.3 is the target, and nothing knew of zones.
[The manual](../docs/internals/placement.md) has the rules.

## Balance

Twelve processes on three saturated cores took 5% of Larkspur and 20 queries a second, in the first minute of a new cluster. One run each, and each had a cordon in its cold start. CPU is over the mean.

| A range's queries go first to | Owners | Standbys | Busiest | GETs a second |
| --- | --- | --- | --- | --- |
| Its owner | 1.32 | 0.68 | 1.68 | 134 |
| The standby, for half of the ranges | 1.20 | 0.80 | 1.65 | 145 |
| The standby | 1.17 | 0.83 | 1.49 | 159 |

At 3% and 6 queries a second the busiest had 1.38. **The target is missed.** Half owning works against it, since owners do all the admitting and flushing. The owner stays first while it uses under half of its cores, which is cheapest.
Dealing by cost acts after 30 s of imbalance, so these runs hardly show it. It is tested only in the planner.

Queries are added to the cut by scaling each range's written keys. Sampling the keys of queries would place a hot name more exactly, and was not built.

**Should all own?** At the incident's peak, on twelve pinned cores, owners used 39 to 58% and standbys 17 to 22%: the busiest had 1.75 times the mean. The gap was about what queries took.
Twelve nodes on two shared cores then took 3% of Larkspur and the peak's share of queries, in 24 ranges. One run of 30 s each:

| Owners | Busiest over the mean | Its CPU, s | All nodes' CPU, s | PUTs a second | Acknowledgment p99, ms |
| --- | --- | --- | --- | --- | --- |
| 6 | 1.49 | 1.79 | 14.4 | 26 | 477 |
| 12 | 1.07 | 1.66 | 18.6 | 53 | 496 |

All owning meets the target mostly by raising the mean, so half still own. So light a load overstates the cost of more logs. The way to 1.3 is to give a standby a steady share of its owner's queries.

## Zones

Twelve nodes at 3% of Larkspur, one run each, scaled to the whole at $0.02 a GB. Senders in three zones that all write to one cost about $5,300 a month.

| Layout | Across zones, between nodes | With senders in the active zone | With senders in three | Acknowledgments |
| --- | --- | --- | --- | --- |
| Spread, with senders writing to their own zone | 102 MB/s | | $5,290 | As in one zone |
| One active zone, standbys in the others | 7 MB/s | **$370** | $5,700 | As in one zone |
| Lines and spans through the bucket (arithmetic, not built) | About 15 MB/s, for samples | | About $800, and $900 of requests | A tick, a PUT and a GET more: over the gate |

So the target of $1,200 is met only if senders are in the active zone. Its price is balance: those nodes also take all requests, and used 1.6 times the mean CPU.

Stopping a zone of four of twelve nodes, with the coordinator, at 2% of the load: the longest write took 0.99 and 0.85 s in two runs, no query failed, and 13 s had about 3,300 GETs. It was 5.5 s and 15,000.

Pairing each owner with any free writer of another zone left the last zone's owners with only each other. The zone with the most unpaired writers is now drawn on first.

## Rules in detail, at `025adb94`

With `--ranges-per-writer 1`, every writer owns. More also own once the owners have used 65% of their cores for 8 s, apart from queries, while the other
writers are much idler. Their number falls again after 90 s of less load.

## Moves

A database's cost is the bytes written to it, with those of samples counted four times, and the CPU time of its queries. Owners get equal shares of each epoch's cost.

| Event | What moves |
| --- | --- |
| Writers join | Owners are evened 2 s after the last has come. While more keep coming, each new owner takes one database |
| A writer is lost | Its standby takes its databases. Others move only if that changes the number of owners |
| A writer stops | It flushes for up to 8 s, so that nobody has much to replay. Its databases then go to its standby, or to the lightest owners if that stops too |
| An owner is a seventh off the mean for 30 s | The owners are evened, unless the median owner uses over two thirds of its cores |

A new owner or standby first loads the database as a replica, while the old ones go on. At most 96 databases move at once, and 16 to one node. A stopping node's do not wait for that.

## Replicas

A database gets replicas while the nodes that answer its queries use over 40% of their cores, and others are idler. Any node with the
`querier` role can be one, so nodes with only that role add capacity for queries. The number of nodes that answer can double about every 4 s.
Replicas go after 30 s in which the others would have stayed under 25%. A node takes none beyond 60% of its memory for tables.

## Epochs

An epoch has `--ranges-per-writer` ranges for each writer, and a lone writer's has one. A new one starts at the horizon, with boundaries at
quantiles of the last minute's cost. Each range goes to the owner that held most of its keys, as far as equal shares allow.

| An epoch opens | When |
| --- | --- |
| Ranges run short | There have been more writers than ranges for 8 s |
| Few are extra | For 15 minutes writers have had under 4/7 of their ranges, at the default, and they are calm |
| Too many are extra | For 5 minutes they have had over 7/4 of them, or any extra one at one range a writer |
| Ranges are uneven | One has had twice the mean cost for 15 minutes, or for 3 if it overloads its owner, while the writers are calm |
| The first load comes | After 12 s of it, one range has 1.3 times the mean, and the median owner uses under 13% of its cores |
| `treering scale N` | At once. The rows above then no longer apply |
| Memory | The epoch is 6 hours old, or the first, and flushes leave a writer's tables holding half of their budget, as the series of departed pods do |
| Damage | A member has met a database that does not open |

Writers are calm while the median owner uses under half of its cores.

**Seeds.** In the two minutes before an epoch starts, each old owner reads its active series' labels back, and writes them to their next
databases, spread over the first minute, and at most 100,000 a second. So a cutover brings few new series, and established ones keep their places under
the limit. No record rests on a seed: a series that is missed is merely new.

If the senders are in every zone, send each one's writes to its own zone's nodes, and consider `--cross-zone-via-bucket`. Each gateway then stores what it has for other zones once a tick in `scratch/`,
where the owners read it, and deletes it. Acknowledgments take about twice as long. A gateway uses the network while it has under about 1.2 MB a second for other zones, or if the store is late.

## 480 writers

At most 96 databases move at once, one map drops at most an eighth of the members, and candidates for coordinator start in waves that double. The first two are tested in the planner, with 120 members that
become 480 and then lose 336. The waves have no test of their own. No real processes were run at that size.
