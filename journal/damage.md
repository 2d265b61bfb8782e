# When the assumptions fail

The models and the simulation assume that only Treering touches the bucket, that all nodes have the same flags, and that a
request which does not fail ends soon. Each assumption was dropped in turn. Every row was a failing test before its fix
(`sim/damage.rs` and `sim/mistakes.rs` in the cluster crate).

| Cause | What happened | Now |
| --- | --- | --- |
| A manifest is deleted | The next owner took the database for new, and answered with 0 of 20 records. To its sweep, every file was garbage. | A folder without a manifest is damage |
| A dormant manifest is rolled back | Queries failed rightly, until a late record woke it and the map forgot the version | The map keeps the version |
| A slot is deleted | The successor sealed the gap, and answered with 10 of 60 records | At most 8 slots are in flight, so a longer gap is damage |
| A slot is emptied | A ranged read past the end looks transient, and was retried for ever | Ranges stay within the listed size |
| The map is lost | No cure: nothing else knew the epochs' boundaries | A spare |
| An older map is restored | Nodes started, and would have reused an epoch's number | Refused |
| The bucket is emptied under a living node | It went on acknowledging, into the next cluster's folders | A map with another secret stops it |
| One node has `--max-future 365d` | Once it coordinated, its value held, and the horizon never falls | Most nodes must agree |
| An outage builds a backlog | One slot took it all: 29 MB in the test, and up to the memory budget | 8 MiB of each signal |
| A slot takes over 10 s to download | Every attempt was cut off, so the database never opened | One attempt at a time gets twice as long as the last |

**The spare.** An old copy of the map is not safe to restore: its tokens are below the manifests', and it may call a database
dormant that has unflushed records. Boundaries in each manifest would need a repair command. The spare is a map with no leases
and a generation 2³² ahead, so a plain copy restores it, even under running nodes.

**Longer timeouts.** Doubling every attempt's limit is simpler, but after a minute of lost packets all three attempts would be
waiting on dead connections. So only one grows.

**Hedges.** A backfill against a starved store wrote 98 GB for about 40 GB of log, because every slow PUT was sent three
times. A node now hedges 16 requests at once, which is plenty for stragglers. The backfill has not been run again.

**The last slots.** A missing slot among the last 8 of an open log looked like one that never landed. The header has no spare field, and
a new version would stop a rolling upgrade, but no reader looks past the sections. So a trailer says what was stored when the slot left.
It is read only when a listing has a gap, with the header, since a line in an old slot could otherwise pass for one. The last slot, and
those in flight with it, were undetectable until [a log's end was noted outside it](bugs/last-slot-lost-unnoticed.md).

## Writing beside damage

A damaged database failed nearly every request, and the advice was to scale. That was no cure: Prometheus repeats a failed batch for
ever, and its records belong to the damaged database by their time. Something has to be done with those records.

| Option | Why not |
| --- | --- |
| Go on with 503 | Loses nothing if the object comes back within the senders' buffers. Otherwise every tenant's metrics stop for one file. |
| Open the table without the file | New series would take the lost ones' ids, and putting the file back could no longer cure it |
| Log the parts unchecked, for later | Acknowledges what cannot be read, cannot refuse a conflict, and needs a record that 0.2.0 cannot replay |
| Route them elsewhere | Breaks routing by time, on which exactly-once rests |
| Refuse at once | One bad read would lose data |

So damage opens an epoch, and once that has begun, a gateway that has met the damage for a minute refuses the rest by name. Gateways do
this, not owners, since they also see a look-up that fails in a damaged file of samples, and an older node never meets the new reason. The
price is one range's records of about two minutes, even if the object is put back later. With Prometheus 2.42 writing to three nodes, one of
whose databases had lost its metrics' files, the queue was 141 s behind after 135 s, and 1 s behind 15 s later.

A table that cannot load is replaced by one that answers everything with its error. The trap is that an idle table's replay point moves
with the others' flushes, which here would have trimmed records that it never replayed. So its point stays, the log grows until the epoch
ends, and the database never sleeps. A damaged slot or manifest still closes all three signals.

## The stores

Read in `object_store` 0.14.3, and not run against the real services:

| Behaviour | Why it is harmless |
| --- | --- |
| It resends a conditional PUT after a 5xx, so a 412 may follow our own success | Every refusal is read back and compared |
| A 409 that outlasts its retries is reported as "already exists" | The read back finds the object unchanged, and the PUT is tried again |
| S3 answers `If-Match` on a missing object with 404 | It is reported as a failed condition, and the read back finds the object gone |
| S3's ETag is a hash of the content | Maps and manifests hold a rising number, so no content returns |
| GCS matches on generations and Azure on ETags | Both are kept from every GET and PUT |
| Some listings are unordered, and none is atomic | Slots are sorted after listing, and a slot that was not listed is settled by the seal's PUT |
| A bulk deletion fails in part | Garbage is found again by listing. Failures were silent, and are now logged |

## Write requests

Bodies of 2 MiB were built to cost the most (`crates/ingest/tests/fuzz`). Remote write 2.0 names a symbol in one byte, so one
body of references to a long symbol took 44 s of CPU, and time grew with the square of the size. The limit on expansion had
counted only what was kept; it now counts what was copied, and that body is refused in 2 ms. Empty histograms took 59 times
their size in memory. The test now holds its bodies to 24 times. A span of empty events took 28 times, until its
children were counted as they were listed.

Sending the same random OTLP as JSON and as protobuf found that a summary's `_sum` was dropped when it was zero, because
protobuf leaves out a zero.

## Damage that does not spread

The answer above refused 135 s of good records. Each kind of object now has its own way on, and the new epoch remains only for a
database that has lost both its manifests.

| Lost | Chosen | Not chosen |
| --- | --- | --- |
| Manifest | A spare that lags by up to 2 minutes or 4 flushes, by which all deletion is judged. It costs 0.03 PUTs a second a writer, and the log is kept that much longer | A second PUT for each commit: 1.6 a second more for Larkspur, which has 1.9 to spare. An empty manifest with a hole: the hole would cover the next 10 minutes too |
| Slot | A gap in the manifest, with the times that later footers give. A restored slot is replayed into a scratch table over the files of that time, and flushed | Applying it to the live table, whose series may since have ended or been given other ids |
| File | Left out of compaction plans, for 5 minutes and then twice as long each time | Skipping the jobs that need it: the same job would be planned for ever, and its level would never shrink |

A gap in samples takes in the rest of its log, because later records name series by number. The table skips as many numbers as the gap
has bytes, so that a restored slot cannot collide with a new series.

## Each case, at `025adb94`

A sample that a lost object could contradict is not stored, because the object would hide it once restored. Its request gets 503 with
the object's name, after the other records are stored. After a minute of that the sample is refused as `damaged`, so that its sender can go on.
This holds for samples within a lost file's times, and for all samples within a gap's times.
A gap whose times nothing records, as after a log has lost its end, reaches about 2 minutes past the takeover. Senders then drop about a minute of current samples, unless
the gap is closed within the first minute.

| Missing or damaged | Result | Cure |
| --- | --- | --- |
| A manifest, or it was rolled back | The next owner restores it from the backup, and replays a longer log. Nothing is lost | None needed |
| A file | Queries that need it fail: for labels of living series, those that reach back to before the loss was found. Compactions leave its run alone, merge nothing across it, and look again after 5 minutes, then 10, and so on | Restore it, or accept the loss |
| A slot, while its writer runs | Nothing, once it has been flushed or handed over | None needed |
| A slot that a new owner needs | The manifest notes a *gap*. Queries of that signal over its records' times fail. For metrics the gap takes in the rest of that log, whose samples may belong to series that the slot defined. A gap in spans also fails any query that returns a whole trace of that database | Restore it, which is noticed within 160 s, or accept the loss. Queries then name the gap's next lost slot, and `fsck` names them all |
| Both copies of the base of a long list of files | The database does not open, as in the next row | Restore either, or accept the loss |
| A manifest and its backup, or both are older than the map knows them to be | The database does not open, and no file or log that it may need is deleted. Writes get 503 and a new epoch is opened. Once that is in force, the records that still belong to the database are refused as `damaged` | Restore the newest version of either, or accept the loss |

```sh
treering accept-loss db/3-17/segments/4711-12-0
```

The command takes the object's name from the error, looks at the object again, refuses one that is sound, and prints what is given
up. It cannot be undone.

| Given up | Goes with it | Stays |
| --- | --- | --- |
| A file | Its records. For labels, its series' samples in a gap too, even if that is restored later | |
| A sound file of spans that `fsck` finds missing from the trace index, after 0.3.0 let an index expire and the retention was raised before the upgrade to 0.5.0 | Nothing. Look-ups then ask that database's segments themselves | Everything |
| A slot | Its records, and those of a run of lost slots that no footer describes. For metrics, the rest of its gap | The gap's other slots |
| A manifest or a base, while an owner has the database open | Nothing: the owner writes it anew. If that takes over 10 s, the command fails and can be repeated | Everything |
| Any other base | Nothing, if the backup manifest is from before it. Otherwise all of its signal in that database | The other signals |
| Any other manifest | The logs, and the files that no remaining copy lists. Earlier owners are stopped or sealed out before the command returns | The files of an older copy, so restore the newest that you have first |

A slot begins with a copy of its own directory, so one that is cut short loses only the sections that were cut. If neither that nor a footer says what a lost slot held, its gap covers every signal, and all times before the horizon of the takeover. Such a gap
closes by itself if the log says that nothing needed the slot.

### Older manifests

Heartbeats carry each backup's version into the map, and a slot is kept until the map refuses the last backup that needs it. So logs grow while the map is
not written, and the last writer's log stays until there is another. If an owner
died before the map knew of its opening, the coordinator reads the backup itself, and lists that owner's log in the manifest again, should it be missing there.
A failover does not wait for that, so the map lists the ended lease, and its holder's log is kept, until a later owner has reported. If the manifest does not show that it was used, a new owner looks
through that log before it claims, and so does a query that reads without an owner.

### The map

| Found | Result | Cure |
| --- | --- | --- |
| The map is missing, damaged or older than a running node's | Nodes serve nothing, and none starts | Copy the last object in `spare/` over `map`. Running nodes resume, and every database outside the archive is claimed anew. One that was dormant is not loaded, unless it reaches below the floor. |
| The map lacks an epoch that has a folder, is older than the last backup, or is an earlier backup. A map from a copy of the prefix that comes with its own backup is taken, unless a manifest is newer or the last backup has a longer retention | No node starts, and `fsck` says so | The same. To go back to a copy, empty the prefix and copy it again instead |
| The map and its backup are both from before a database was woken | The first query of that database wakes it, and its log is kept until then | None needed, or the same if queries name the map. Such a map needs the `archive/` of its time. Never put `summaries/` back with it |
| The map is from before the upgrade to 0.5.0 | Nodes serve nothing, and none of either version starts | Copy the last object in `spare/` over `map` |
| The map is another cluster's | The node stops all work and fails `/ready` | Restart it |

The cure hides no record, whenever the map is lost:

| Change | Waits for the backup |
| --- | --- |
| A command | It returns once a backup has its change. |
| A longer retention | The floor falls once a backup has it. |
| A new epoch | It gets owners, and the horizon passes its start, once a backup has it. If none can be written by then, writes get 503. |
| An epoch leaves the archive | Its databases get owners once a backup has that. |
| A fast sender | The horizon leads by at most an hour, or 16 times the backup's lead. |

After the cure the horizon is put that far ahead, or max-future if that is less, and a minute more. So at the defaults the next cutover comes no sooner than 11 minutes after it.

### Rule groups

A damaged or missing object of groups fails the APIs and `fsck`, which name it, and keeps back no other. Nodes that had read it go on with its groups.
Put it back, or else delete it and then its mark, and load the files again.

### Trace indexes

| Lost | A look-up by id |
| --- | --- |
| A flushed file | Asks the spare, and fails only if that has the trace. A flush of format 2's first release has no spare, so every look-up of its keys fails. |
| A segment | Fails only if the index names it |
| An index file | Asks the locator of each segment of that time, at about three requests each, and loses nothing. Once the loss is accepted, an entry of size 0 says so. |

A segment whose sequence is below every index file's is asked in the same way.

## Damage at random

The named cases each lose one chosen object. Two checks now lose, cut short or roll back one or two at random, under load, while a node
is killed, paused or stopped, and then restore them. Neither touches a log's last slots, for which
[nothing may vouch](bugs/last-slot-lost-unnoticed.md), nor runs `accept-loss`.

| Check | Ran | Found |
| --- | --- | --- |
| `sim::vandal` | 820 seeds of four rounds | No wrong answer, and a clean `fsck` at the end |
| `treering-faults run --scenario damage` | Two seeds of 150 s on three nodes, with 24 objects damaged | No wrong answer. 2,127 requests failed, each naming a damaged object |

The second also passed on 0.2 with the one seed that was tried, so it guards the rule and shows none of the bugs. Its first run failed
for a fault of its own: it dropped the body of the 500 that refused a live tail, and so could not see the object's name.
