# What a standby costs

**Problem.** In [the first incidents with followers](incident-with-followers.md), following took a fifth of all CPU, and memory rose from 9 to 40 GiB.

## What the memory was

Those runs kept no figures by table, so this is from the code and from a later run that did not collapse. There six owners held 1,613 MiB of tables, and their standbys 2,282.

- An owner packs its lines and spans, so it flushed only at 128 MiB a table. Each follower held the same records unpacked, outside every share, and so did each replica.
- A follower that was short of memory packed its lines, which was the LZ4. It could not pack spans, since those are packed only once they have been read.
- A follower that heard of over four slots together downloaded each whole slot once for every database, and kept it until it was applied. Past 16 slots it listed the log, and loaded all its series again at the next flush.
  Announcements share the writes' threads, so all that began just when nodes were behind. A full-size run that collapsed had ten times the expected GETs of slots.

## Lines and spans

| Option | Result |
| --- | --- |
| Unpacked, as before | See the next table |
| Compressed, and unpacked before the first acknowledgment | Not built. Unpacking a log's tables took 0.5 s of a core, which every write would wait for |
| Unpacked out of order, as each time range is needed | Not built. Tables drop repeats by their order of arrival |
| Packed and indexed like the owner's | Not built. It would spare queries the catching-up below, for about the owner's cost of that work, all month |
| **Compressed, with writes going on while they are unpacked in order** | New records queue behind the backlog. A line's twin has its time, so a write first shows its table the backlog's records of those times. Only reads and flushes wait |

One short incident each, on 12 nodes of one core, over 20 s of the peak at 3/16 of Larkspur. The second build had other changes too, to queries and placement.

| | Unpacked | Compressed | For Larkspur, a month |
| --- | --- | --- | --- |
| CPU of the takeover class, which does the following | 5.6 s of 79 | 3.2 s of 65 | 0.85 cores, $21 |
| Followed tables | 2,282 MiB | 1,256 MiB | 6.5 GiB, $22 |
| GETs, by arithmetic: one for each slot of six logs, and manifests | | | About $30 |

That is about $75, of the $150 allowed. It leaves out the sockets' CPU. Nearly all that remains is samples.

Followers now get what a node's own tables leave of half its memory, and are dropped beyond that. An owner also flushes before its log holds more than a successor could unpack.

## Catching up

After a promotion at the peak the new owner's core was full for 6 s, and queries took 2 to 9 s. Of 4.3 s in the budget's threads, about 0.5 were unpacking, 1.5 packing, 0.6 the first parse of the spans, and the rest queries.
Before, it had also flushed every table at once, and was full for 12 s.

- Inherited tables now flush one at a time, from 30 s on.
- Their packing, and a new standby's loading of samples, come after queries. In the simulation a query on a loading node waited 3.3 s, and now under 0.1.
- Unpacking begins during the claim, when the core is idle, and stops for the writes that have waited.

I expected unpacking to be the cost of a cold standby. It is the smallest part: the indexes that readers had built on the old owner are the larger loss.
The rest is in proportion to the unflushed lines and spans for each core, so only more flushes or a standby that answers queries can remove it.

## At the peak

One run of `scripts/failover` for each size, on `276a3de`, at 3/16 of Larkspur on 12 cores. Both audits were exact. The longest write and query are those through a healthy node.

| Fault | Seconds of late writes | Longest write | Longest query | Failed queries |
| --- | --- | --- | --- | --- |
| None, 12 nodes | 0.04 | 0.51 s | 0.73 s | 0 |
| An owner is killed | 0.29 | 0.60 s | 4.6 s | 0 |
| Its successor is paused, 15 s later | 0.66 | 0.84 s | 6.7 s | 23 |
| The coordinator, which owns, is killed | 0.24 | 0.70 s | 3.7 s | 0 |
| The next one is paused | 0.63 | 0.82 s | 3.6 s | 0 |
| Three of 24 nodes, two to a core, are killed 20 s apart | 0.30, 0.02, 0.34 | 0.88, 0.49, 0.84 s | 1.6, 1.0, 14 s | 0, 0, 78 |

Writes meet their target. **Queries miss theirs of 2 s.** With 12 nodes, moving the packing behind them only took the longest from 8.9 s to 6.7, together with other changes. The slowest are searches of spans and lines,
which build the lost indexes on their own account. I suspect that they are then ranked as heavy, and shed. The 14 s was not diagnosed. [Warm standbys](warm-standbys.md) have since removed the cause.
