# A resend was acknowledged without a part that had been given up

**Found by** a reading of the code.

**How it showed.** In the simulation, a request over nine dormant epochs got 503 with some parts stored. The file of one was lost, and given up. The
resend was acknowledged, and that part's record was missing.

**Cause.** A gateway skips the parts that [an earlier attempt stored](late-write-wakes-too-much.md). It forgot them only when it saw the floor fall,
so it knew nothing of an accepted loss, nor of a deletion while its own map was old.

**Fix.** The database says whether a part can have gone. Whatever takes records away is marked in its `Changes` from the start of time, and a dormant
manifest has those too. A part is skipped only if, on a confirmed map, there is no such mark since before it was stored. The watch on the floor is gone.

**Tests.** In `sim::wakes`, `a_resend_stores_again_a_part_whose_loss_was_accepted` failed before. `a_resend_stores_again_a_part_that_a_shorter_retention_deleted`
passed, and replaces the unit test of the watch.

**Cost.** Each part of a request that wakes a database first reads a manifest or asks the owner. A closed gap voids kept results for all earlier times.

Voiding a receipt on any write at its times was rejected: two senders of one history would void each other's for ever.
