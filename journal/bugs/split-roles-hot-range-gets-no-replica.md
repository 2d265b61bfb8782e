# A hot range got no read replica where writers were not queriers

**Found by** the outside test of replicas.

**How it showed.** One query-only node used its whole core for a minute while two others idled.

**Cause.** The planner averaged the load of a database's holders and replicas that are queriers. With none, that was 0.

**Fix.** If no holder is a querier, the nodes that report queries of the database count as those that answer for it.

**Test.** `and_one_whose_holders_are_no_queriers`, which failed before.

**Cost.** None.

**The threshold.** The manual said that replicas are added at 40% of the cores. The code has had 75% since [following itself raised the load past 40%](../incident-with-followers.md), and adds one at any load once queries queue. The manual now says so.
