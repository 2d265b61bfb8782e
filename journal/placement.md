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

## 480 writers

At most 96 databases move at once, one map drops at most an eighth of the members, and candidates for coordinator start in waves that double. The first two are tested in the planner, with 120 members that
become 480 and then lose 336. The waves have no test of their own. No real processes were run at that size.
