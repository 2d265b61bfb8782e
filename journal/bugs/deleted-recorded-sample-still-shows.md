# A deletion went by the times of revisions

**Found by.** The outside test of rules and alerts.

**How it showed.** A recorded sample that was deleted by its own time still showed. A deletion that began just after another changed its value.

**Cause.** Revision `n` of time `t` lies at `t + n` ms.

**Fix.** For a recorded series, an edge of an erasure that falls among one time's revisions moves past them. Readers and the purge share that code.

**Test.** `a_deletion_goes_by_a_recorded_samples_time_whatever_its_revisions` failed before.

**Cost.** None.
