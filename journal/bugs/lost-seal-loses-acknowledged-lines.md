# A writer acknowledged into the place of a lost seal

**Found by** the outside test of the archive and of repairs.

**How it showed.** An owner was paused and replaced, and the store lost the seals of its log. It woke, stored its next slot and acknowledged it. No query showed those lines, and `fsck` passed.

**Cause.** The seal was the only thing that a writer met between a pause and its next acknowledgment.

**Fix** (`log/fence.rs`). A sealer also writes `sealed/LOG`. Each attempt to PUT a slot goes with [a second proof](../../docs/internals/log.md#takeover): the standbys' word, or else a GET that finds no mark. Either ends the wait.

**Tests.** `sim::lost_seals` has a writer that is paused, frozen, or replaced by its standby unnoticed. The first two were an expected failure. Others there hold that an owner with a standby makes no GET, and that an unreadable mark delays no write.
The model `lost_seals` has the mark, and the word of the standby and of the map.

**Cost.** One small call to each standby for each slot, and one PUT for each seal. A slot with a database that has no standby takes a GET, which is $5 a month beside a busy log's $65, and waits for it, or for [the map](#a-look-that-came-too-late).

## A mark that is lost too

At first the look had to find no mark, so losing the mark with the seals let the writer acknowledge. That took absence for evidence. Now the writer creates the mark as `open`, a sealer overwrites it, and the look must find `open`.
A lost mark costs its writer a new log. `a_writer_that_wakes_after_its_seals_and_its_mark_were_lost_acknowledges_nothing` failed before.

- The mark is created beside the first claim, which waits for it, so no round trip is added. If it came later, it could take the place of a sealer's mark that was lost.
- A sealer could delete the mark instead, which needs no race and leaves no garbage. But a hedged copy of the creation that lands late would then reopen the log, and a store that refuses deletions would stop failovers.
- Writers of earlier releases stop at any mark, so the same overwrite fences them. Their logs need no mark to be replayed.
- A writer that dies before its first claim leaves only a mark, so the collector lists `sealed/` too: one more listing a round.

## A look that came too late

A writer with no standby gave its look 225 ms, and then acknowledged if its clock said that it had lately been in touch. That is no proof: after a freeze, the clock says so wrongly.
Writing the test for it showed a second hole, which needs no freeze. A standby takes over unnoticed, dies, and is dismissed. The map still grants the owner its lease, so the owner acknowledged after 225 ms.

Now no proof rests on the clock. Without a standby, a successor needs a new lease first, so a read of the map that began after the PUT will do in place of the look. After a dismissal nothing but one look will do.

| Option | Verdict |
| --- | --- |
| Always wait for the look | Undone before, in the table below |
| Compare the reply's `Date` with the writer's clock | Reasoned. It has whole seconds, so it only turns the hole into one for short freezes |
| Rewrite the mark with `If-Match` | Reasoned. It works whenever slots do. But GCS and R2 take one such write a second, and MinIO creates a mark that is missing |
| List the marks in place of reading the map | Reasoned. The same proof, but at twelve times a GET's price for most slots of a slow store. It is kept for a mark that cannot be read for 500 ms, or one dismissal would stop such a writer for good |
| Take the map's word as soon as it comes | Built, and two tests failed. They seal a log with no new lease, which only the look can show. So the look keeps its 225 ms |
| **Read the map after 80 ms, and take its word after 225** | Built. `a_mark_that_cannot_be_read_holds_no_write_for_over_500_ms` passes unchanged |

**Cost.** A look of over 80 ms adds a conditional GET of the map. A database with no standby now takes no writes while the store answers none of the three reads, where it used to go on while the coordinator was in touch.

**Tests.** `a_writer_that_was_alone_and_cannot_read_the_mark_acknowledges_nothing_if_its_clock_stood_still` and `a_writer_whose_standby_took_over_and_was_dismissed_acknowledges_nothing` failed before. The model fails without either rule.

## What is left

[The manual](../../docs/repair.md#losses-that-go-unnoticed) states these.

- The store can lose the seals and put the mark back to `open`, which undoes all that the sealer wrote.
- A writer whose clock stood still does not know that it was away. It still acknowledges if that happened in the middle of one upload.
- The slot that the woken writer stores stays in the seal's place, unacknowledged. [No later replay reads it](slot-in-lost-seals-place.md).

The recorded place of a seal does not help the first case. It binds readers, and there the writer has acknowledged. Replaying that slot is no cure either, since the successor has given out the same series ids.
The writer would have to read a third object, such as each database's backup manifest. That was not built: it takes a GET for each database and slot, and only raises the number of objects that must be lost.
If the store loses all that a successor wrote, a writer that is cut off from other nodes sees just what it would if they had all died, and must then go on.

No protocol that stores a slot in one round trip can close the case of the upload. Let every other request be answered first, and the PUT after the takeover and the loss: the writer then sees just what a sound one does.

| Attempt | Outcome |
| --- | --- |
| Look only if the last slot is over a second old | It failed with a frozen clock |
| Wait for a look beside every PUT (2616a6ed) | Undone. Three unanswered GETs held a log until their timeout, throttled GETs gave a third of writes 503, and an unreadable mark stopped a writer |
| Give the standbys 50 ms before the look | With a standby lost, a write took 524 ms, and four reads in a row 1.2 s. It is now 10 ms, and a slot that only reads wait for begins its look early |
