# A node stayed unready for 40 s after its link to the store was back

**Found by** the simulation at the product's tick, seed 307253.

**How it showed.** A node was cut off from the store for 44 s, during which the store also failed for all. It was still not ready 30 s after the last fault.

**Cause.** There were two. After the general failure, the controls' long probes raised the limit above a probe's timeout, so the node was declared well without having passed one. It was cordoned again 4 s later.
That relapse doubled its probation, and the cordon, which fails `/ready`, lasted for all of it. Two separate cuts would have done the same.

**Fix.** A probe that times out keeps an outlier from work, whatever the controls' times. And a relapse no longer lengthens a cordon for the store or for pings. It only keeps databases from the node for longer.
One late probe in that time cordons it again.

**Tests,** in the planner's `health`. Both failed before. The seed itself had come to pass by then, since other changes had moved its draws.

**Cost.** A node whose link keeps failing returns to its load balancer after each 20 s of good probes, where that grew to 320 s. A new coordinator learns only of cordons, so it forgets the rest of a doubled probation.
