# One log for each writer

**Problem.** A range was the unit of routing, logging and failure. Three nodes made 16 PUTs a second with 3 ranges, 247 with 48, and
about 590 with late data in ten epochs. So spare ranges were unaffordable, and new writers waited 145 s for an epoch.

**Roofline.** 50 PUTs a second on 12 writers is 4.14 each, after the map's 0.33. A request waits for a tick, U(0, T), and then for the
slowest of 12 PUTs of 20 to 200 ms. Its 99th percentile is T + 190 ms + the hops, so 500 ms allows T = 275 if the hops take under 35.
That is 3.64 PUTs, and leaves 0.5 for everything else. A writer logs 17 MB a second uncompressed, so flushes of 128 MiB take 0.13 × 2
PUTs (file and manifest). Pricing a GiB at $3.30 and a PUT a second at $13 puts the best flush at 185 MiB with 4 ranges a writer and 131
with 8, so 128 stayed. The age limit went from 2 to 5 minutes, since at 2 it would have come first for most tables.

## What was built, and what each part is for

| Choice | Instead of | Why |
| --- | --- | --- |
| Each slot says below which the log is not needed, and trimming waits until that slot is stored | Moving idle databases' replay points by manifest writes | An idle database costs no PUT, and its heir can tell trimmed from lost |
| Footers: own directory, the one before, and 32 in every 32nd | One directory a slot: a GET for each of 1,100 slots before any section. All of a group in every slot: 62 kB a slot with 48 databases | An heir reads about 50 footers in one round. A lost slot's contents and times are still known |
| A live writer is asked for a release before anyone seals | Moving its other databases to a new log after a seal | A seal then hits only the dead and the unreachable, so that path can simply fail them |
| Claim, seal and replay side by side, and no recording of ends | Claim, seal, record | The first seal is the same for every reader. Three round trips from the grant |
| The successor claims early, and is sent the tail directly | Flush, drain, read the tail from the store, claim | The owner stops at one tick and the successor catches the next |
| At most 100 flushes for age in an interval | A timer for each table | 480 tables on one writer would make 3.2 PUTs a second |
| Commits say which files are dead | A listing every 150 s | 40,000 files are 40 requests each time |
| A base and a delta | A tree of pages | One type also serves readers. With 40,000 files a commit carries under 32 KiB and a reader's update under 200 bytes, against 6 MB |

## What the model found

The model was written first, and two rules came from it or from writing it.

- **A seal can land in a trimmed slot.** With a log for each database, trimming implied a manifest write, which failed the heir's claim.
  In a shared log other databases move on while this one is idle. An heir that pauses between its listing and its seal then believes
  that it has stopped a writer that is three slots further. So it lists again after sealing.
- **A spare must not replace a stranger's.** The first rule was "a higher token wins". The checker lost a record in 9 steps: token 1
  claims, the manifest is lost, token 0 restores it from the spare and acknowledges, and token 1 writes a spare that does not list 0's log.

## Measured

Simulated time, with the store at 20 to 200 ms (`sim::log`, `sim::balance`). PUTs include LISTs and the map.

| | Before | Now |
| --- | --- | --- |
| PUTs a second a writer, 48 ranges on 3 | 82 | 4.0, and 4.4 through a cutover |
| The same with 30 late requests a second over ten epochs | about 200 | 5.2, and 6.2 while 480 databases wake |
| Longest write while 12 writers become 48 and 12 again | 1.05 s | 482 ms; 48 share the load after 10 s |
| Longest write in a rolling restart | 1.2 s | 477 ms |
| A query of flushed records while their owner is gone | the failover | 1.2 s at worst |

One real node with 4 ranges and a twelfth of Larkspur, 270 s, on 4 shared cores: 3.98 PUTs and LISTs a second without the map, which is
48.1 for 12 writers, and a p99 of 462 ms. No compaction fell in that run; they should add about 0.6.

## Wrong guesses

- **That the hops are under 35 ms.** On 12 separate machines the p99 was 520 ms at rest, and a run counts only under 500. So the tick now
  follows lateness, in steps of 23 ms. Halving it when late would have doubled the bill for want of 30 ms. A change of tick makes
  gateways hold parts for the wrong moment, so they are told to hold nothing for a second first. With PUTs 80 ms slower the simulation
  settles at 5.2 slots a second and a p99 of 478 ms. It went back only to 4.2 to 4.8 afterwards, since the first nodes to lengthen their
  ticks used up the spare time. A node now also follows the longest tick that it hears of, which gives 3.7.
- **That a query which has waited 300 ms has a silent owner.** Under overload every querier scanned every slow owner's log ten times a
  second: 4,000 LISTs and 17,000 GETs a second on 48 nodes. The simulation has no CPU, so its owners were never slow. Now a probe on
  the control connection comes first.
- **That a replay can share the download window.** Noise had held one node's window at 1 MiB, so 225 MiB took 15 s and every write waited.
- **That a moved database's load can be measured afresh.** The coordinator took it for idle, and after a shrink one writer had 1.6 times
  the mean. The owner now hands over its rate.
- **That a database can wait for "any current opening".** Ended and future epochs give way to the ones that take writes. One whose epoch
  began meanwhile waited for itself, until a write came. Two random simulations caught it, as reads that never ended.

## Failover at peak load

With 1.1M series, which is one of 48 writers at the incident's peak, an idle 3-core node loads the table in 1.3 to 1.6 s and replays
41 MiB of samples in 1.1 s more. Lines and spans (113 MiB) are done in 0.9 s beside that. An heir has about 2.4 s from the first
suspicion, so 3.5 s holds only while the log of samples is short. On separate machines a kill at 0.3 of the load held writes for 3.9 s.
Three nodes on 4 shared cores, just after two cutovers, so that the heirs had databases of three epochs to replay, took 8.5 s. That led to
the order of openings and to flushing an epoch when it ends, and was not run again.

Acknowledging before the replay ends was weighed and not built. It would help lines and spans, which are not the ones that are late.
A sample cannot be checked for a conflict or against the series limit without the table, and OTLP deltas rely on hearing of conflicts.
Smaller flushes of samples would hold 3 samples of a series each. What is left is the table's own serial work.

## Rules in detail, at `025adb94`

| | Value | Why |
| --- | --- | --- |
| Tick | 275 ms, `--log-interval`, and 206 ms with over 16 nodes | With a PUT of up to 200 ms, an acknowledgment takes under 500. A request waits for the slowest of all logs, so a large cluster leaves more room. Ticks follow the time of day, so writers tick together |
| While the store throttles slots | Up to 6 times that, with one slot in flight | The store's client |
| Slots in flight | 8 at most. Past 8 MiB, only what the link carries in 2 s | A new owner takes a longer gap for a lost slot |
| A full slot | 8 MiB. It leaves before its tick | A backlog must not become one huge object |
| Flush | 128 MiB or 5 minutes, for each signal of each database | Bounds a replay. A node starts at most 100 flushes for age in each `--flush-interval`, so the PUTs do not follow the number of its databases |
| Deletion of a file | The owner's `--query-timeout` and 30 s after it leaves the manifest, so 150 s, and once the backup has dropped it | Longer than any query, if all nodes have the same time-out |

A gateway gathers each writer's parts, and sends them to arrive 60, 18 and 4 ms before that writer's tick, and also 190 and 115 ms before it while many series are new, leaving out a
message that would be empty. Each reply tells it the writer's time of day and interval, so a wrong
clock costs nothing more. Small parts of one tenant's one signal are joined. Parts leave at once if they fill a message, are on a second trip, or follow a tick with no message.

**Retries.** Each request's part has a digest, which its owner remembers for 30 to 60 s. Resent samples are then not checked again, and resent lines or spans are not logged again
unless they have been flushed or are joined with new ones. A repeat is acknowledged with the next slot.

**Trimming.** Each slot says below which no manifest or backup needs the log, and once it is stored its writer deletes those. A
database that has gone to another owner counts until its manifests are read, and no longer list the log. The coordinator seals the logs of
departed writers, and deletes all but their seals once no manifest lists them. A seal in slot 999999999999 records that. A seal goes when retention has passed it.

### Takeover

1. Read the manifest, and load its files. Find the database's sections from the slots' footers, and replay them with ranged GETs. A log of
   up to 256 slots and 4 MiB is read whole instead, in one round. The new owners on one node share these reads, and if they are many, read up to 64 MiB whole.
2. Swap the new token and log into the manifest, giving up if it holds a higher token. Start over if its files have changed.
3. Beside that, end each log that it lists. A writer that is still on the map is asked for a *release*, a mark in its log after
   which the database has no section. It gets up to 45 s for that, while it answers and is not leaving or cordoned. Otherwise put a seal in the first free slot, which stops all of that writer's databases.
4. List the log again, since a slot may be free for having been trimmed. A seal ends the log only if no slot says that more was stored.
   A slot counts as lost only if it seemed so before the last listing too, since its writer may trim between a listing and its reads.
5. Write the backup, which proves that no later owner has deleted anything. Writes are logged meanwhile, without waiting for a tick.
6. Acknowledge, answer and flush.

Step 1 writes nothing, and a follower has done it already. A standby skips step 4 if the manifest that it has claimed needs an earlier slot, since no later one can then have been trimmed. Its steps take two round trips.
The `opened` log line says when each table had loaded and replayed.

### Reading

The querier asks each owner for its unflushed records and then its list of files, of which it is sent only the changes. The owner
then checks that its map still names its token. A dormant database is read from its manifest, which is cached by version.

If a query that ends over 30 s ago has waited 150 ms, the querier asks whether the owner has the database open. If it has not, or is silent for
250 ms, the querier reads the manifest and the slots' footers, at most once a second.
Unless a section of that signal overlaps the query's time, it answers from the files, and does not wait for the successor.

Each database also keeps, for each signal, which record times it has been written at. The result cache rests on
that. Flushes, compactions, planned handoffs and dormancy mark nothing. A failover marks its last few seconds, and a replay without a follower all that it replays.

**Dormancy.** A database whose epoch has ended, with no write for 2 minutes, is flushed, compacted, swept and released. A late
record or retention wakes it, which is a takeover. In any database, a signal with no write for that long has its last flushes compacted.
Databases that would not fit in the writers' memory together wake in turn.
A compaction on another node has no time limit. It is begun again once that node has left, or has not owned to the job for 5 minutes.

A file is named `TOKEN-N-K`. `N` counts from the time of the opening, so a restored copy of the prefix repeats no name. A dot and the start of its writer's member id may follow.

## Throttling

Four writers, with the store limited to a third of the PUTs that they want, and clients that resend after 4.5 s.

| | Bytes uploaded, times the usual | p99 |
| --- | --- | --- |
| The tick widens by a quarter for each failure, and halves after 2 s without one | 2.8 | 11 s |
| It doubles on a second failure, and halves each second after 2 s | 3.3 | 19 s |
| The same, with no health probes: a node that is backing off reports itself as slow | 2.0 | 4.2 s |
| The same, halving every 3 s (chosen) | 1.5 | 3.7 s |

Twelve other settings of the constants gave 2.5 to 6.3 before a count by kind showed that the coordinator's probes were over a quarter of
the attempts. Nodes that had backed off looked calm, and so served as controls against the rest. In an outage the ratio is 0.5, where it was 160.
