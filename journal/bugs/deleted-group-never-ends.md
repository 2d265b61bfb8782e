# A deleted group was never ended if its evaluator stopped

**Found by.** The outside test of clients.

**How it showed.** DELETE, then SIGTERM: the alerts were never resolved, and the series showed for 5 more minutes.

**Cause.** Only the task that was running the group ended it, and a deletion left nothing for a successor to find.

**Fix.** A deleted group stays in its object for an hour with no rules. It is scheduled like any other, and ends its removed rules as an
edited one does.

**Test.** `a_group_that_is_deleted_as_its_evaluator_stops_is_ended_by_another`.

**Cost.** An idle task for an hour. The release before ignores the list, and drops it when it writes.

**What did not work.** The test's first version passed without the fix: the survivor had not yet heard of the deletion, took the group, and
so ended it itself.
