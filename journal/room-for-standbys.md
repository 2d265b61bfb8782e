# Room for standbys

**Problem.** [A flood of series, and then one lost node, stopped all writes.](bugs/series-flood-then-one-loss-stops-all-writes.md) The limit on series is older than standbys.
It gave a writer's whole memory for tables to its own series, and followers got what was left. So a full writer had none, and the lost databases then fitted nowhere.

**The rule.** A writer leaves room for as many series as it has, and gives way in this order: replicas, its own unflushed records, new series, and only then standbys.

## The limit

| Option | Verdict |
| --- | --- |
| A writer adds the series that it follows to its own count | Reasoned. Only an owner can refuse a series. A writer that has filled first would get its peer's flood on top |
| The standby tells its owner how much room is left | Reasoned. It would also cover unequal nodes. But a tenant's limit would move with every handoff, just when load triples, and a refusal is final |
| Divide by the databases that the map gives each node | Reasoned. It moves in the same way, since a joining node stands by for many owners at once |
| Half, always | A lone node would lose half of its limit for nothing |
| A third, so that all tenants' series fit at 256 bytes a copy | 8.4M on 12 GiB. A failover at the incident's peak puts 9M on one of the first 12 writers |
| **Half, while the map has more than one writer** | Built. Each writer follows about one other, so equal nodes need no message |

An explicit `--tenant-series` is not halved. Nor is the bound on seeds, which are established series.

## The arithmetic

A series takes 61 bytes in its page and 10 to 14 in the map, apart from its unflushed samples. The share for series is a quarter of `--memory`, so it holds 3.58M copies for each GiB, or 42.9M on 12 GiB.

| Series on a writer of 12 GiB | Copies | Of the share |
| --- | --- | --- |
| One tenant's default limit, 12.6M | 2 | 59% |
| All tenants' together, 18.9M | 2 | 88% |
| 18M on 12 writers: 1.5M, in a cutover | 4 | 14% |
| 54M before any writer has joined: 4.5M, in a cutover | 4 | 42% |
| The same on a writer that has taken over another's: 9M, and 4.5M followed, with no cutover | | 31% |
| 54M on 48 writers: 1.125M, in a cutover | 4 | 10% |

The limit counts each epoch apart, so a cutover takes none of it. Above 10.7M, a cutover passes the share. The standbys of the epoch that is not current then go first.

To check the row of 4.5M at a twelfth of its size, three nodes of 1 GiB took 1.13M series every 15 s through a cutover from 12 ranges to 24.
All 1,655 requests got 204, no standby was cold in looks 10 s apart, and the peak was 574 MiB. Full size was not run.

## The budget

Halving the limit is not enough. Followers were shed when all tables passed both shares, and an owner flushes only when its records have 5/8 of theirs.
Two writers at the limit thus reach 2 × (0.44 + 0.625) shares, and the simulation shed their standbys for records that a flush would have freed.

So a standby's tables now come out of the share for series, and the node's own series that no longer fit there count towards an early flush. Nothing changes while both fit, as they do in the main job.
A standby is shed only if series alone pass their share and force flushes, if standbys alone pass both shares, or if the process or an opening lacks memory.

Two simpler rules were dropped on paper. Counting a standby's records as the node's own lets a peer's storm make a quiet writer flush without end. Shedding whenever series pass their share lets a backfill, which wakes old databases, cool every standby.

A follower takes itself out of the budget as it stops. Otherwise a promoted table would count twice for half a second, and writes would be refused during the failover.

## What each part gains

Three nodes of 1 GiB on three cores, in a build with little optimisation. Two tenants flood until they are refused, and one node is killed. Each row is one run.

| | Series taken | A quiet tenant's longest write | Peak MiB | Writers wanted, before and after |
| --- | --- | --- | --- | --- |
| `a3b33d0d` | 7.4M | None stored in 45 s | 898 | 4, then 2 to 3 |
| The budget and the demand | 7.4M | None stored in 30 s | 892 | 8, then 8 to 9 |
| The limit and the demand | 3.7M | 0.6 s | 793 | 4 |
| All three | 3.7M | 0.6 s | 764 | 4 |
| With one flooding tenant | 3.0M | 0.6 s | 772 | 3 |
| With six | 4.3M | 0.4 s | 811 | 4 |
| With two, and a graceful restart | 3.6M | 0.4 s | 805 | 4 |
| With two, on eight nodes | 9.3M | 0.6 s | 772 | 8 |
| With four, on nodes of 512 MiB, three runs | 2.0M | **0.9, 1.7 and 2.2 s** | 454 | 4 to 5 |

I expected this flood to need the budget too, and it does not: the limit alone keeps its standbys. The budget's gain shows only in the simulation, whose writers are fuller.

## Wanted writers

The demand counted only unflushed records, so it fell when a standby was shed or a database was lost. It is now the highest of three shares: records, series times their copies, and tables out of all that they could still get.
Resident memory itself would be the wrong measure, since caches and kept pages fill an idle node to 60%, and a cluster would never shrink.

A database that was given back and is not served counts as an average one. Counting every unserved database would multiply the figure at each cold start. Asking for one more writer than there are would grow a cluster without end for one damaged database.

## Costs and limits

- The default limit of a writer with peers is half of what it was. Series above it go on, and new ones are refused.
- On 512 MiB, the program and the allocator took over 100 MiB, and the flood's flushes filled the rest. Standbys were shed for resident memory, and were still cold at the kill. The databases did open.
  Keeping them until the flushes end was not tried: every tenant's writes would be refused meanwhile.
- After a loss, full survivors may lack room for new standbys. So does a standby that is smaller than its owner, or that follows two full writers because one zone has most of them. These show as cold.
