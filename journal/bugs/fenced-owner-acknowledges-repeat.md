# An owner that had been replaced acknowledged a repeat of what its heir had deleted

**Found by.** The model of retention, written for [another fix](raised-retention-resend-expired-away.md), in 17 steps. The simulation
then showed it. It was not tried on real processes.

**How it showed.** An owner is paused with its clock. Its heir deletes records under a shorter retention, which is then raised. The records
are sent again to the old owner as it wakes, and it acknowledges them.

**Cause.** Seals fence only what is logged. A part that is all repeats, or all refused, is answered from memory, on a map up to 60 s old by
the owner's clock.

**Fix.** Before it answers a part that it has not logged, an owner has the bucket confirm that the map still names its token.

**Test.** `sim::retention::an_owner_that_was_frozen_acknowledges_no_repeat_of_what_its_heir_deleted`, which failed before, and the model's
`Confirmation`.

**Cost.** Such a part waits for one GET, which it shares with the node's queries, and fails while the store is down.
