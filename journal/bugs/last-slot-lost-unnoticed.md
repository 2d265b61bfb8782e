# The loss of a log's last slots went unnoticed (narrowed as far as it can be)

**Found by** a reading of the design, and shown by the outside test of the core.

**How it showed.** A writer was killed, and its last slot was deleted. Queries succeeded without its records. So they did after the
loss of a whole log, however long it had been idle.

**Cause.** Only later slots said that a slot was stored.

**Fix.** A writer copies its last stored footer to `ends/LOG`: once two ticks have passed without a slot, and
about every 2 s. A scan reads that beside its listing, and takes it for one more footer. Gaps, mending and `fsck` needed no change, and
nodes of 0.2 ignore it.

**Test.** In `sim::gaps`, `the_loss_of_an_idle_logs_last_slots_is_noticed` and `a_busy_log_that_is_lost_whole_hides_nothing_and_can_be_restored` fail without
it. `a_slot_that_is_lost_as_its_writer_dies_is_named_or_takes_only_its_own_records` shows what is left.

**Cost.** A busy log makes 0.5 more PUTs a second, beside its 3.6. A trickle makes up to twice as many as before, and never more than a
busy log. Each look at a log takes one more GET, in parallel.

The first version knew only of the slots up to the note. After the loss of a whole busy log, queries of its last seconds were silently short,
and stayed so once all of it was back. So the note says whether the log was idle. If it was not, and nothing from that slot on remains, the
gap takes in the rest of the log up to the horizon, and mending scans for it. A run of slots that no footer describes is one gap, or giving up
a log would take a thousand commands.

**What is left** is a writer that dies before it has noted its end, which is the very case of the script that found this. Two histories
then leave the same bucket: the slot was stored, acknowledged and deleted; or the writer died before its PUT landed. The second is every
crash under load, and must open without an error. To tell them apart, something else must be stored before each acknowledgment.

The window was 11 s for a busy log, whose end was at first noted every 10 s. It is now 3 s: `the_loss_of_a_busy_logs_last_three_seconds_is_noticed` failed before.
That test lost 11 slots, which were 3 s at the tick of 275 ms. At 200 ms they are 2.2 s, about the time between two notes, and it failed for 2 of 8 sets of seeds. It now loses 3 s at each tick.
In the simulation, a writer of 16 ranges went from 4.08 to 4.47 requests a second, and the throttling test's uploads from 1.81 to 1.90 times the usual bytes.
Further PUTs could narrow it a little more, but GCS and R2 take one write a second to an object, and none would cover the last slot.

| Option | Verdict |
| --- | --- |
| A note after each slot, before its acknowledgment | Built and undone: see below |
| A note beside each slot | It may land without its slot, so ordinary crashes would make false gaps |
| A full copy beside each slot | Would close it for one lost object. Its writing was built and undone: see below |
| An empty slot once the log is idle | Says nothing if two slots or the folder go |
| Heartbeats carry the end into the map | No request, but a new layout of the map, which would stop a rolling upgrade, and the same window |

The first attempt noted the end even while the store was refusing writes. It took slots' turns, and the throttling test's uploads rose from
under 2 to 2.00 times the usual bytes. It now waits for the store to recover, which brought them to 1.81.

## A note before each acknowledgment

This was built: each slot's footer went to `ends/LOG` before the slot was applied. It closed the window, and [that of a paused copy](gap-closes-during-restore.md): both expected failures passed.
It was undone, because seven of the simulation's tests of waits, requests and leases then failed.

| In the simulation | Without | With | Allowed |
| --- | --- | --- | --- |
| Acknowledgment p99, with 48 ranges on 3 writers | 461 ms | 625 ms | 500 |
| PUTs and LISTs a second for each of them | 4.5 | 14.0 | 6 |
| A store that takes a third of the PUTs: bytes uploaded, against the usual | 1.9 times | 4.35 times | 2 |
| And its p99 | 3.9 s | 35 s | 10 |
| A tenth of requests fail | No lease moves | One moves | None |

Notes that overlap would do better under faults, but no form of it can keep both the wait and the count. An acknowledgment takes a tick and two PUTs of up to 200 ms, so 500 ms leave a tick of 100,
and that is 20 PUTs a second where 7.3 are promised. It would also need an object for each note on GCS and R2.

## A copy beside each slot

A copy that lands without its slot can stand in for it, so it makes no false gap, and its PUT adds no round trip. Only its writing was built, to learn the least that it costs. Three tests of the simulation then failed.

| In the simulation | Without | With | Allowed |
| --- | --- | --- | --- |
| Acknowledgment p99, with 48 ranges on 3 writers | 461 ms | 466 ms | 500 |
| PUTs and LISTs a second for each of them | 4.5 | 8.1 | 6 |
| The same with late data in 480 databases | 5.5 | 9.2 | 8 |
| A store that takes a third of the PUTs: bytes uploaded, against the usual | 1.88 times | 3.48 times | 2 |
| And its p99 | 3.9 s | 36 s | 10 |

Any fix must store two objects for each acknowledgment, and a tick of over 300 ms misses the 500. So none makes under 6.7 PUTs a second. Other nodes could remember the end instead,
but while any runs, an heir reads the log within seconds. The loss comes when all are down.

## Why no fix is complete

Take any protocol, and the objects that it creates between a record's arrival and its acknowledgment. Let every node die just after the acknowledgment, and let the store lose those objects, and undo any overwrites of that time.
The bucket is then, byte for byte, that of a cluster which died just before the record arrived. Nodes keep nothing else, so the next one must act alike in both histories. In the second it must answer, since that is an ordinary crash.
So in the first it answers without the record. More copies raise the number of objects that must go, from one, at the prices above. The same holds for a whole log that is lost together with its note, beside a writer that died idle.

So this is a limit of any store that keeps its state in one bucket, and [the manual](../../docs/repair.md#losses-that-go-unnoticed) states it.
