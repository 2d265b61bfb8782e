# After a cure of the map, every clean restart held the next epoch back for 11 minutes

**Found by** an outside test of the operator's tools. After such a restart `treering scale` named a start 664 s away, where 135 are promised.

**Cause.** A spare map has no members and no leases, and a generation past 2^32. So has the map of a stopped cluster that was once cured, if no database is dormant. Its horizon was lifted as after a cure.

**Fix.** A coordinator that meets such a map reads the last spare. If that stands for an earlier map of the same history, the map is no spare. In any doubt the horizon is lifted, since only that is safe.

**Test.** `sim::spares::a_clean_restart_after_a_cure_does_not_lift_the_horizon_again` was seen to fail without it.

**Cost.** A LIST and a GET at such a start. A cluster that 0.3.0 stopped can have its horizon lifted once more.

**What did not work.** At first the stopping coordinator wrote a spare of its last map, which proves nothing, since a node that sees a restored map can write one of that too. Such maps now get none.
A mark in the spare would not be in those that 0.3.0 wrote.
