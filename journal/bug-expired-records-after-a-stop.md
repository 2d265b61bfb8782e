# After a stop, records past the retention stay visible for as long as it lasted

**This is open.**

**Found by.** A lead from reading the code, which a later test of the operator's tools showed.

**How it showed.** With a retention of an hour and a stop of two minutes, a line 65 s past the retention was returned, and another as old was
acknowledged.

**Cause.** The floor rises at most twice as fast as the coordinator's elapsed time, so that no wrong clock deletes data.

**Why it stays.** These two histories leave the same bucket and the same readings of every clock:

1. The cluster is stopped for a year.
2. It is stopped for a minute, and the machine that runs both the node and the store comes back with its clock a year ahead.

The first calls for hiding every record and refusing any that is a year old. In the second those records are current, and a wrong clock must
neither delete nor refuse anything. A floor that jumps would destroy all data in the second. A second floor that only hides and refuses
was designed and not built: it would give empty answers there, and final refusals that make senders drop current data. Showing expired records
for longer is the least harm.

**The way out.** An operator can tell the two apart. `treering settings --retention` with the present value and `--delete-older` moves the floor at once.

**Test.** `sim::retention::what_expired_during_a_stop_is_hidden_within_seconds_of_the_start`, which is expected to fail.
