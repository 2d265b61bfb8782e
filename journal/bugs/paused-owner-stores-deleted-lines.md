# A paused owner stored deleted lines after their purge had looked

**Found by** the outside test of the core under faults.

**How it showed.** An owner was paused for 40 s, during which lines were deleted and its flush fell due. Long after `processed`, a file that nothing listed had their text.

**Cause.** The woken owner stores its flush before it learns that it was replaced. The new owner listed the litter before its wait of 150 s, and next after six hours.

**Fix.** It lists again after that wait, and reports the purge only when what it found has gone too.

**Test.** `a_flush_that_a_paused_owner_stores_during_a_purge_does_not_outlive_it`, in the simulation.

**Cost.** One more listing for each purge.

**Still open** for an owner that wakes after `processed`. Its file stays until the database is next listed, which is within six hours while it has an owner.
