# A frozen writer acknowledged records into an epoch that had been dropped

**Found by** a reading of the code, and then shown in the simulation and by the outside test of the core.

**How it showed.** The only writer froze with its clock, while it had an epoch open. A shorter retention dropped that epoch, and the retention was raised
again. The writer woke and acknowledged late records, which no query returned.

**Cause.** Only a seal stops a frozen writer, and a dropped database has no heir. The wait of two minutes before a dropped epoch's times were retained again trusted the writer's clock.

**A fix that fell short.** The coordinator sealed abandoned logs 65 s after a drop. But the raise did not wait for that, so the loss stayed if the store refused the seals, if the
coordinator changed, or if the writer woke sooner. And a log with no slot yet was not found.

**Fix** (`coordinator/drops.rs`). No timer is left.

- Each term seals as soon as no owner on the map reports a dropped database. It also seals the empty logs that the dropped manifests list, which are kept until then.
- Only then does the oldest epoch take a dropped one's times, and only then does a command that raises the retention return.
- A takeover reads the map after its claim, since a claim that follows the seals would escape them.

**Tests.** In `sim::drops` the epoch is live or ended at the freeze, and the writer wakes at once or after two minutes. With a plain log, an empty one and refused seals,
they failed before. Another freezes the writer while it opens. The model `horizon` has the seal in place of the wait.

**Cost.** A few listings for each drop, and for each election once an epoch has been dropped. A GET for each dropped database, and one of the map for each takeover. While the store
refuses the seals, a raise reaches back only to the oldest epoch, its command fails, and dropped epochs are not deleted. Otherwise it takes full effect in seconds, not in two minutes.

**What did not work.** A writer that confirmed the map beside each part for an ended epoch made 9.9 PUTs a second in the simulation of late data in 480 databases, against 6.7 before and a
limit of 8. It would also miss an epoch that was live at the freeze.
