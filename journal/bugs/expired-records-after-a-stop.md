# After a stop, records past the retention stayed visible for as long as it lasted

**Found by.** A lead from reading the code, which a later test of the operator's tools showed.

**How it showed.** With a retention of an hour and a stop of two minutes, a line 65 s past the retention was returned, and another as old was
acknowledged.

**Cause.** The floor rises at most twice as fast as the coordinator's elapsed time, so that no wrong clock deletes data.

**Fix.** The floor still does, but nodes hide and refuse ahead of it: whatever is past the retention by cluster time, the store's clock and their own. That
deletes nothing, and is undone once a wrong clock is put right. It leads the floor by at most half the retention, or an hour if that is more.

**Tests.** In `sim::retention`, `what_expired_during_a_stop_is_hidden_within_seconds_of_the_start` and
`clocks_that_are_all_a_year_fast_delete_nothing_and_hide_half_at_most` failed before. The simulation's clients used to be owed every record above the
floor. They are now owed those that are also within the retention.

**Cost.** While the store's clock and most nodes' are all ahead, as they can be on one machine, records are hidden and refused early by as much, up to that lead.

**Still open** after a longer stop. These two histories leave the same bucket and the same readings of every clock:

1. The cluster is stopped for a year.
2. It is stopped for a minute, and the machine that runs both the node and the store comes back with its clock a year ahead.

The first calls for hiding every record and refusing any that is a year old. In the second that would give empty answers, and final refusals that make
senders drop current data. Showing expired records for longer is the least harm. An operator can tell the two apart: `treering settings --retention` with the
present value and `--delete-older` moves the floor at once.
`known_issue_what_expired_during_a_very_long_stop_is_hidden_at_the_start` is expected to fail.

**An attempt that was undone** let hiding lead the floor by any amount. That test then passed, and nothing was deleted early. But in the second history, which is
`clocks_that_are_all_a_year_fast_delete_nothing_and_hide_half_at_most`, a query returned none of 20 acknowledged records, with no error. That they are returned is promised whatever the clocks say.

**Rejected without building.**

- Failing the queries that reach into the doubtful times. After a real stop, most queries of history would fail for as long as it lasted.
- Taking a sender's record of the new present as a witness. One sender on the machine with the wrong clock would hide everyone's records.

[The manual](../../docs/retention.md) says what shows after a very long stop, and the command that removes it.
