# Of several writers that turn slow together, one can keep its databases (fixed)

**Found by** running the test of stolen CPU on the default layout, in which all 24 nodes own databases. It had run only where half do.

**How it showed.** Three owners lose 31.5% of their CPU to their hypervisors, and their writes take a second. The third's standby loses as much, so only the first two should be cordoned, within 5 s.
In about one seed of twenty only one was. With seed 8 the other was even handed one more database. No record was at risk, but every write that touched it stayed late.

**Cause,** from the planner's trace of that seed. The second writer had 437 ms of the 600 ms of lateness that make an outlier when the first was cordoned. From then on its lateness fell, although no reading was excused.
That happens only while a failover counts as futile, here because more than one writer seemed far behind with no stolen CPU to explain it. The third is one. The other is probably the first, which counts as crowded out only while it owns
databases, and then its standby, whose openings took 0.7 s. Two seconds later the second writer was excused as the taker of a handoff.

**Fix.** No excuse was mended: [the test of late writes is gone](../one-allocator.md), with its excuses. Each owner is now judged by its own machine and its standby's, so one verdict cannot hold back another.

**Test.** `each_of_two_late_writers_that_lose_cpu_is_cordoned_within_5_s`, on 152 seeds.
