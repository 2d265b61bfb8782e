# An owner that other programs starved of CPU got no read replica

**Found by** the outside run of `.ci/run` on a fresh clone, in which `a_hot_range_gets_a_replica_that_has_each_acknowledged_record_through_flushes` gave up waiting for a replica.

**How it showed.** That run kept no state. The test was then pinned to one core beside busy loops. With none, one and three of them it passed, in six runs. With six it failed with the same message, in one run of one.
Whether the first failure had this cause cannot be proven.

**Cause.** A replica had to be worth a tenth of its own cores, and a queue counted only if its queries used a tenth of the node's. Both took the CPU that queries *got* for the CPU that they *wanted*.
So the less a node was left, the less it seemed to need help.

**Fix.** A node whose queries queue counts as having only the cores that it gets. A replica is worthwhile if it takes a tenth of those.

**Test.** `so_does_one_whose_holders_are_left_only_a_sliver_of_their_cores`, which failed before. The test of real processes is unchanged.

**Cost.** A short stall with queries waiting can now add a replica, which goes after 30 s.

**Wrong guess.** That the replica was named but never sent a task, since a task moves only while it has used 4 to 25 ms. The planner's arithmetic alone explained the limit: under a fifth of a core.
