# A compaction waits for spare cores before it begins

**Problem.** In two incidents at full size, compactions took 5 to 17 and 6 to 14 cores from the peak on, while half and a third of the queries failed. They were in the lowest class all along.
But that class has a floor of a quarter of a thread, which on 48 nodes is 12 cores. It also gets what writes and queries leave of the *count* of cores, and a fifth of those machines went to their virtual network.

**Roofline.** Nothing waits for a compaction, so it needs no core at the peak. Its absence costs each query one more run to read for every flush.

| Option | Verdict |
| --- | --- |
| Take the floor away | Not built. A job that has begun holds up to 1 GiB and its inputs, and would hold them for the whole incident |
| Wait while the process uses over 60% of its cores, as preheating does | Not built. At the peak it used 51%, and when steady 45%. Idle time differed more: 20 to 29%, against 37 to 47% |
| Wait until queries have paid as much for the extra runs as the job costs | Not built. It is the best rule in theory, but no reader can say what it would have cost after the job |
| **Do not begin while under a third of the cores is unused. Begin anyway once the waiting runs have doubled, or after two flush intervals** | Built |

A node that uses under a third of its cores never waits, or other programs on its machine could stop all its compactions. Nor does one that has a compactor without databases to hand the job to,
or whose openings are starved of memory, since a database goes dormant only after its last compaction. Deletions and expiry do not wait.

Under a load that never falls, each job is only done one job later, so the rule saves no CPU there. It moves it.

**Tested** in the simulation: a job waits, begins when the cores are free, and begins at either bound. **Its effect at full size is not known.** The one run with it had about half of its cores idle at the peak, where the rule holds nothing back.

[A strict order](strict-order.md) has since replaced this rule.

**Flushes in waves** were left alone. A table's first flush already comes at a random size, and timed flushes on a node are spaced. Every write and most queries meet all owners, so flushes that
are spread evenly over the cluster would delay more requests than those that come together.
