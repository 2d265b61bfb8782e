# What the map does in an incident

**Problem.** Each planned move loads a database on two more nodes. Traces of `SHORT=1 scripts/incident`, with 3 nodes of one core that grow to 12, showed moves that were not needed, and others that came at the worst time.
That run first had to be given a cutover: four ranges for each writer are enough for the peak, so it had none.

| Seen | Cause | Change |
| --- | --- | --- |
| When eight nodes left, the other three were saturated until the run ended. In one run they ran out of memory for tables, and writes took 15 s | They replayed about 100 MiB for each database, while the leavers idled | A leaver flushes first, and nothing loads its databases meanwhile. Its takers load nothing else until they have them |
| One or two moves followed each fault by 10 s, with queries of 2 to 4 s | Any change of members evened the owners, by loads that the fault had just distorted | Only a change in the number of owners does |
| A busy owner became the next standby, and was saturated for 10 s | It had been steady for longest | A node that owns nothing goes first |
| Joining took two rounds, and moved databases in their epoch's last seconds | Each new owner first took one database, even if all had come together | One round, which leaves out an epoch that ends within 15 s |
| A stopping owner could be replaced by two | Its standby did not count as the next owner | It does |

| The 12 s after eight nodes stop | Before, four runs | With the flush, one run |
| --- | --- | --- |
| Until the last handoff | 14 s or more | 7 s |
| Longest write, ms | 658, 15,300, 3,510, 505 | 502 |
| Query p99, ms | 801, 1,310, 1,870, 1,420 | 925 |

Three of the four had other changes, to reads or to writes. Joining gained little: the last move ended 11.5 s after the nodes started, against 13 and 14.6. Most of that is loading, and three writes of the map.

## A wrong guess

Every node's CPU doubled for 2.5 s in every 8.6 of the ramp, and half of the writes were then late. I blamed the host, until a second run had the same seconds. The generator starts added pods in the order of their
scrape phases, so their first scrapes beat, and all new series come in bursts. The workload was kept, since a deploy does the same.

## The wide shape

One run each, with no fault and no surge. Neither has an audit, and both are from before the changes to the cost of queries and of new series.

| | One node of one core, 1/48 of the load | Twelve such nodes, a fifth of the load |
| --- | --- | --- |
| Acknowledgment p99 | 461 ms | 765 ms, and 761 through a cutover |
| Query p99 | 237 ms | 15 s, and over a third failed |
| Each node's CPU | 32% | 92% |
| GETs a second | 17 | 1,800, and then 2,900 |
| Furthest behind in the cold start | Under 1 s | 60 s |

Writes give way first: they took about 40% of each core, where the lone node took 20% for a quarter more records. I infer that small requests pay for their fan-out, but did not profile it. Queries got what was left.
All twelve became owners within 25 s, and nobody was cordoned.
