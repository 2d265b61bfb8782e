# Following a log

**Problem.** [The protocol](followers.md) treats records as sets. A real follower must also drop what its owner flushes, and a table of samples has state that
no record carries: which series have ended, and the labels that a flush takes before their records are stored. The old handoff avoided all this by stopping the owner's commits.

**Choice: a follower is a replay that does not end.** The takeover's replay is fed announced slots and later manifests. So a promotion is the usual takeover, with little left to do.

## Passing a flush

| Option | Result |
| --- | --- |
| Open the table anew over the new files, and replay what followed the freeze | Built first. It is right by construction, and free for lines and spans, which still use it. Samples load all their series again. With a load of 16 s and a flush every 3 s, the simulation's handoffs failed with 675 client errors |
| The same, while a moving owner puts off its flush of samples | Built, and it passed that test. It does nothing for a failover, which waits for any load that it meets |
| The owner commits only once its standby has loaded | Not built. A slow follower would hold up the flushes that free its owner's memory |
| The follower freezes, and ends series by its own judgment | Not built. It would end a series that the owner still names, or write to one that the files call ended |
| **The follower freezes by the owner's notes** | The notes have the marks, and the records that define series but are not yet stored. Series are loaded once. A follower that missed the notes opens the table anew |

A follower that is promoted while frozen first makes the flush that its owner never committed.

## Where slots come from

| Source | Added wait of a read: p50, p90, p99 | A month, across zones |
| --- | --- | --- |
| **The bucket, as soon as a slot is announced** | 3, 102, 171 ms, in the simulation at 20 to 200 ms | $23 of GETs for six logs |
| The owner, with its position | One round trip. Not built | Up to $4,000, or about $600 for samples alone |

The query's confirmation of the map runs beside that wait, and takes about as long. Only a handoff's last three slots come from the owner, since writes wait for them.

## What followers cost

This is one run of two nodes that each followed the other, at 5% of Larkspur with a flush every 60 s, on a busy machine. It was made while samples were still opened anew. The last two columns are extrapolated.

| | Measured | Larkspur | A month |
| --- | --- | --- | --- |
| Applying records | 0.074 cores, of the nodes' 0.53 | 1.5 cores | $37 |
| Fetching | 3.9 MB/s for all reads. Its CPU was not measured | 77 MB/s, and perhaps 0.3 cores | $8 |
| Memory | 396 MiB | About 9.5 GiB, with the usual flush interval | $31 |
| GETs | 10.1 a second in all, beside 7.3 slots | About 24 a second for six logs | $25 |
| In all | | | About $100, of the $150 allowed |

Lines and spans are not packed until they are read or memory is short. Keeping them compressed would save more, but a promotion would then have about a second of decompression to do. [That was done later](cheap-standbys.md).

## Wrong guesses

- I took a position past the release for harmless. A replica then never found that log's end, and loaded again after each handoff. An announcement now says that it is the last.
- I stopped following when the claim began. A freeze in those 200 ms then forced a full load. The claim now takes the latest announcement first.
- I loaded databases in their order of arrival. New standbys then went before handoffs, whose owners were about to stop.
- A missing slot counts as lost for all three signals, and only those with records are flushed. The others must drop their gap when the manifest's replay point passes it.
- I wrote the backup after the release, as a takeover does. Reads would then wait for that PUT, so a handoff writes it first.

## Rules in detail, at `025adb94`

1. The follower loads the manifest's files and replays the log, on the cores that queries leave. A node loads a database of 16 MiB or more alone, and up to 16 smaller ones together.
2. It keeps a call open to the owner, which announces each slot that it has applied. The follower fetches that slot with one GET, for all of that log's
   databases on its node. It applies no slot that has not been announced.
3. When the owner commits a flush or a compaction, the follower reads the manifest, and drops the records that the new files have.

Samples are applied at once. Lines and spans stay compressed, as the log has them, until they are read there or the follower is promoted.

Followed tables get what the node's own leave of half of `--memory`. Past that, or when the process is nearly out of memory, it drops them for 30 s to 4 minutes, replicas first,
and logs a warning. No write waits for that, but a failover to a dropped standby takes seconds.

If a follower finds a slot lost, it has the owner flush, so the loss costs nothing.
If it has missed slots that were trimmed, it answers nothing until it has the files that replaced them.

A planned handoff takes these steps:

1. The map marks the database as moving to its standby, and the owner goes on serving.
2. Once the standby has caught up and unpacked, it claims the manifest and writes the backup.
3. The owner puts a release in its next slot. Once that is stored it stops answering, and sends the last slots' records.
4. Parts that arrive after that tick go to the new owner, which logs them at the next one.

## Modelled later

`crates/model/src/followed_table.rs` has freezes and erasures, with records as sets. What the notes say of series is tested only by the model test of samples.
