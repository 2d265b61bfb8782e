# A standby that is ready for queries

**Problem.** Writes rode a failover in under a second, but [queries then took 4 to 7 s](cheap-standbys.md), and some were shed.

## Where the time went

A profile of the promoted node, with one core, at the peak, and about 300 MiB of unflushed lines and spans:

| Seconds after the kill | The core | Mostly on |
| --- | --- | --- |
| 0 to 2.5 | Full | Decompressing records, and hashing lines to know their twins. Every query of lines or spans waits |
| 2.5 to 6 | Full | The first parse of each chunk, and log queries that sort and encode unpacked lines again each time |
| 6 to 9 | Three quarters | Packing |

That is about 10 ms for each MiB. No step is over a third of it, and a node may hold 480 MiB for each core.

## Options

| Option | Result |
| --- | --- |
| Unpack in parallel, or in another order | Tables already unpack side by side, and the cores are full. The work has to shrink |
| Search compressed records without indexes | Not built. Each search would decompress everything, which alone takes about a second |
| Bound what is deferred, by flushing | Not built. A second's work is 100 MiB a core, so up to five times the flushes, and their compactions |
| Send the standby a sample of the queries | Not built. It would also fill its caches. But a sample misses most services and fields, and a packed chunk must be decompressed again for each field that it lacks |
| **Do the owner's packing on the standby too, on spare cores** | Below |

I had set the last aside as too dear "all month", without doing the sum. It is under two cores for Larkspur.

An owner tells its followers, every 16 slots, whether each table has had readers, and for spans which columns they used. A follower then unpacks 2 MiB at a time, and packs it with those columns.
It does so only while its process uses under 60% of its cores and has memory to spare. The lowest class was not enough for that, since it has a floor.
So a surge, or a table that nobody reads, costs what it did before.

One run of `scripts/failover` each, on 12 nodes of one core at 3/16 of Larkspur. The builds differ in this, and in two changes to how standbys are replaced, which these faults do not meet.

| | `025adb9` | Preheated |
| --- | --- | --- |
| Longest query through a healthy node, when an owner is killed | 4.35 s | 0.80 s |
| When one is paused, 15 s later | 3.93 s | 1.31 s |
| Cores, with no fault | 3.2 | 3.3 |
| Memory | 5.9 GiB | 6.4 GiB |

A new standby on one core is ready for queries about 15 s after it began to load. At full size and calm load, six standbys used 1.2 cores to follow, at most 1.35 to preheat, and 9 GB.
With $40 of GETs at a tick of 200 ms, that is about $130 a month, of the $150 allowed. Without preheating it was put at $75.

## Faults at the peak

`scripts/failover` on 12 nodes of one core, six of which own, with a fault every 15 s. Each figure is one run's longest request through a healthy node, in seconds.
Every audit was exact, and no query failed or was wrong. The benchmark could not check about a third of the dashboards.
The later builds have other changes too, such as a shorter tick and a new rule for shedding.

| Fault | Query, `025adb9` | Query, later | Write, `025adb9` | Write, later |
| --- | --- | --- | --- | --- |
| An owner is killed | 4.35, 1.80 | 0.80, 0.51, 0.54 | 0.90, 0.80 | 0.70, 0.69, 0.77 |
| An owner is paused | 3.93, 5.02 | 1.31, 0.80, 1.32 | 0.85, 1.19 | 1.04, 0.69, 1.22 |
| The coordinator is killed | 3.33 | 1.05, 0.82 | 1.01 | 0.86, 0.66 |
| The coordinator is paused | 2.45 | 1.16, 1.51 | 0.92 | 0.91, 1.08 |
| An owner is cut off from the store alone | | **5.16** | | **4.05** |
| So is the coordinator, after five other faults | | **9.14** | | **4.86** |

The targets are 2 s for a query and 1.5 s for a write. **A node that loses only the store misses both.** It gives signs of life, and a write's delay is reported only when it ends, so it is
found by probes, after 3.3 s. In the last row the standby already owned a log, and its core was full for 7 s. A cut between nodes was run only in the simulation.

With 24 nodes on those 12 cores, and one killed every 20 s, four times, the acknowledgments' p99 was 0.41 to 0.50 s, against a target of 1.2. The longest query took 1.77 s and none failed.
[Before](cheap-standbys.md#at-the-peak), it took 14 s and 78 failed.

### With all writers owning

Up to 48 writers now all own. One run of that build, in which each fault happened to strike the node that had just taken over. The audit was exact, and no query failed.

| Fault | Longest query | Longest write |
| --- | --- | --- |
| An owner is killed | 0.74 s | 0.65 s |
| An owner is paused | 0.88 s | 1.09 s |
| The coordinator is killed | 0.89 s | 0.69 s |
| The next is paused | **4.05 s** | 1.23 s |

The miss was not profiled. A standby that also owns has less time to preheat, and a promotion adds a whole log to its load.

## At full size

The first incident on 48 machines showed what the small ones had not.

| Seen | Cause | Change |
| --- | --- | --- |
| Standbys were promoted while still loading, and then took up to 52 s to load a hot range's series | They loaded in the lowest class, which queries left a quarter of a thread. The longest tasks stayed in it after the promotion, since a task keeps the class that it began in | Nodes of several cores load in the flushes' class, and those tasks are short |
| Followers that answered queries held up to 1.8 GB | Their packing was always in the lowest class, though only a large backlog's should be | It is as prompt as an owner's, once the backlog is packed |
| Slots are 8 MiB under a backlog, so the 32 MiB kept for a log's slower databases are three slots | Each database that lags further downloads every slot again, whole. This is from the code: I could not tell these GETs from those of new followers | It fetches only its own sections, of slots over 512 KiB. At first I did so for all slots, which for tiny ones only multiplies the requests |
| In the second incident, eight searches hung for 10 s | Not shown. A standby that answered them had 2.5 cores stolen, and a read waited for unpacking with no limit | After 400 ms it asks the owner |

None of these was measured alone. In the second incident, which had the first two and no false promotions, no opening in the first 300 s took over 3.2 s. Hot ranges still took 30 to 50 s to load on busy owners.

I first put 54,000 listings down to probes, since they came in sixteens. More likely each listing was counted once for each part of the store.

## Replacing a standby

A pause once met a log whose standby was being replaced, database by database. Three databases had just gone to the new one, which did not take them over until the coordinator said so, 1.3 s later.

I took the split for the cause, and a log's databases do now change together. But the new standby would have waited anyway: it watched an owner only after a first answer, which a paused one never gives.
One that is already warm now watches at once.

## Still open

- The standbys' cost has not been measured with all writers owning. Twelve logs need twice the GETs of six, which alone would take it past $150.
- After about one handoff in seven at full size, the next standby loads the database anew. It cannot keep a table that the old owner froze and did not flush, which is my guess at the cause.
- A replica of one database downloads its owner's whole log. Announcing each section's place would spare that.
- When 35 of 47 nodes left together, the rest loaded each database twice, as its owner and its standby, with cold caches. Queries failed for 40 s.
