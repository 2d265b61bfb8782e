# A database that moved could get a standby that had not loaded it

**Found by** the planner's tests, once they ran in the product's layout, where all writers own.

**How it showed.** A database moved to a writer whose standby was its last owner. An owner cannot follow what it owns, so it began to load only after the handoff.
A standby that has any database still loading does not promote itself over a silent owner, so a pause meanwhile held all of that writer's databases until its lease ran out.

**Fix.** Another writer stands in: the database's old standby if that will do, and otherwise any standby outside the taker's zone. It follows through the handoff, and is appointed.
The last owner loads as a replica, and then takes its place. Any warm replica on such a writer now stands in for a database that has no standby.

**Test.** The planner's `so_has_each_new_standby_where_all_own`, which was expected to fail.

**Cost.** One more change of standby for such a database, and one more loading if its old standby is the taker or is in the taker's zone. Neither was measured. Two writers have nobody to stand in.

**Rejected.** Never pairing a taker with a writer that gives it a database is impossible among three. Turning the last owner's tables into a follower's would spare the loading, but it touches every engine.

**Not shown.** At full size, the next standby [loaded anew after one handoff in seven](../warm-standbys.md). Half of the writers owned nothing then, so that has another cause.
