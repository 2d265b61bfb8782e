# After a stop, records past the retention stayed visible for as long as it lasted

**Found by.** A lead from reading the code, which a later test of the operator's tools showed.

**How it showed.** With a retention of an hour and a stop of two minutes, a line 65 s past the retention was returned, and another as old was
acknowledged.

**Cause.** The floor rises at most twice as fast as the coordinator's elapsed time, so that no wrong clock deletes data.

**Fix.** The floor still does, but nodes hide and refuse ahead of it: whatever is past the retention by cluster time, the store's clock and their own. That
deletes nothing, and is undone once a wrong clock is put right. It leads the floor by at most half the retention, or an hour if that is more.

**Tests.** In `sim::retention`, `what_expired_during_a_stop_is_hidden_within_seconds_of_the_start` and
a test of clocks that are all a year fast failed before. The simulation's clients used to be owed every record above the
floor. They are now owed those that are also within the retention.

**Cost.** While the store's clock and most nodes' are all ahead, as they can be on one machine, records are hidden and refused early by as much, up to that lead.

## A longer stop

These two histories leave the same bucket and the same readings of every clock:

1. The cluster is stopped for a year.
2. It is stopped for a minute, and the machine that runs both the node and the store comes back with its clock a year ahead.

The first calls for hiding every record and refusing any that is a year old. In the second that would give empty answers, and final refusals that make
senders drop current data. An operator can tell the two apart: `treering settings --retention` with the
present value and `--delete-older` moves the floor at once.

**Fix.** A query that reaches the times between what is hidden and what the clocks call expired fails, and names that command. That holds for a tenant's retentions too. The result cache takes those times for expired, and rules still read their state.
It had been rejected at first, because most queries of history then fail after a real stop. But expired records showed instead, which is a wrong answer, and one command ends the failures.

**Tests.** `a_query_of_what_expired_during_a_very_long_stop_fails_until_a_command_confirms_the_stop` replaces the expected failure, and another covers a tenant's retention.

**Cost.** In the second history, queries of the true present fail until the clocks are put right, where they showed the newer half of the records. A retention by selector fails all of its tenant's queries of those times, whatever they select.

**An attempt that was undone** let hiding lead the floor by any amount. That test then passed, and nothing was deleted early. But in the second history
a query returned none of 20 acknowledged records, with no error.

**Rejected without building:** taking a sender's record of the new present as a witness. One sender on the machine with the wrong clock would hide everyone's records.

[The manual](../../docs/retention.md) describes it.
