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

## At full size

Two runs on 48 separate machines showed what 12 small nodes had hidden, since there a database loads in a second.

| Seen | Cause | Change |
| --- | --- | --- |
| For the 40 s after 36 nodes joined, the six old owners logged about 20 MB/s each, and the new ones 2 or 3 | The nodes came 2 s apart, so each new owner first took one database. Any move put the evening off for up to 30 s, and by then the epoch was too near its end | Only an earlier evening puts one off |
| 195 s after the cutover, owners had 1 to 6 ranges and 8 to 55 MB/s, and the heaviest were the late ones | Queries weighed more than writes, although followers can answer them. So owners of hot names were given little else | A range's queries weigh at most as much as a usual range's writes |

**Should all writers own?** At the peak, owners used about 1.2 cores apart from queries, and standbys 0.9, so CPU does not call for it. Before the surge a log takes 17 MB/s, or about 45 ms for a slot.
By arithmetic, twelve logs would save half of that for twice the PUTs, and a tick that is shorter by as much costs a tenth more. So I guessed no, and [a run showed otherwise](fewer-logs.md#reversed-at-full-size).

**Many leaving at once** is a matter of CPU. In the simulation, when 38 of 60 nodes stop, the longest write takes 0.40 s with a core each, 0.78 s with a tenth, and 7.9 s with the thirtieth that [480 processes](480-writers.md) had.
Bounding leavers' handoffs would trade that for leavers that are killed before their turn, and was not built. `sim::scale::known_issue_nor_if_each_has_a_thirtieth_of_a_core` shows it.

In a third run, the moves of the join were over within 17 s of the nodes' start, where they had taken 40 to 50, and owners at the peak had 27 to 43 MB/s. That run showed a trap that was left as it is: its first node started 1.5 s before the others, and founded the cluster with one range.
So one writer got the first 38 s of records, and senders fell minutes behind. Four ranges would not have been enough, and a longer wait for peers would slow every lone node's first start.
