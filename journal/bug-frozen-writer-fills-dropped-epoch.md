# A frozen writer acknowledged records into an epoch that had been dropped

**Found by** a reading of the code, and then shown in the simulation. It was not shown on a cluster.

**How it showed.** The only writer froze with its clock, while it had an ended epoch open. A shorter retention dropped that epoch, and the retention was raised
again. Two minutes later the writer woke and acknowledged late records, which no query returned.

**Cause.** Only a seal stops a frozen writer. A dropped database has no heir, and the coordinator seals abandoned logs only once in each `--delete-after`.
The wait before a dropped epoch's times are retained again trusted the writer's clock.

**Fix.** The coordinator also seals them 65 s after an epoch is dropped, which is 55 s before its times can be retained again.

**Test.** `sim::settings::a_frozen_writer_acknowledges_nothing_into_an_epoch_that_was_dropped` failed before.

**Cost.** A few listings for each dropped epoch.

**Limits.** The raise does not wait for the seals, so a store that refuses them for 55 s while it takes the map opens the window again. A log with no slot yet cannot be
found, and is not sealed.

**What did not work.** A writer that confirmed the map beside each part for an ended epoch passed the test too, and has neither limit. But the simulation of late
data in 480 databases then made 9.9 PUTs a second for each writer while they woke, against 6.7 before and a limit of 8.
