# Who flushes when every node stops

**The problem.** A backup copies files, and no logs. The manual calls it complete after every node has had SIGTERM, and it [was not](bugs/sigterm-leaves-backup-incomplete.md).
A simulation that draws the gaps between the signals, the roles, what happened just before and a fault of the store lost records in 48 of 100 seeds.

A node cannot know that the whole cluster is stopping. It may hand a database to one that gets its signal a moment later, and a database may have no owner at all.

| Option | Verdict. Only the last was built |
| --- | --- |
| Finish the openings, and wait longer for the flush | It cures both finds, but not a database whose owner has just crashed, or whose taker was dismissed after its claim. It is a part of the last option |
| While no writer stays, the coordinator lets every database go dormant, and nodes wait for that | The map alone would tell. But a dormant database needs its standby dismissed and fenced first, which is two more maps for every stop. A damaged table keeps its log, so it must never be called dormant. And the coordinator may have stopped first |
| Every leaver waits until no manifest lists a log | Simple, but each round is two GETs for each node and database: 1.8 million with 480 nodes of four databases |
| The backup copies logs too | A backup of a running cluster would gain too. It changes what a copy is, and its fencing |
| **The last writer reads the manifests, and flushes what is left** | Chosen |

**Why there is always a last one.** A writer first notes that it has closed its own databases, and then asks the others. Whichever notes that last hears of no other. Several may, and then each waits for the same manifests.
It asks the nodes and not the map, which lags by a second, lists the dead for up to five, and stands still without a coordinator.
One that cannot call the others would take itself for the last. So it also believes a coordinator that writes three maps without it, and with a writer that stays.

**Why it asks for leases.** A token must come from the map. The coordinator cannot tell a database that its owner closed from one whose owner crashed, so the leaver names those that it wants. After its first close it opens no others,
or a late promotion would claim a manifest as the process ends. A writer without the role of coordinator stands for election from its signal on, since otherwise [the order of the signals would matter](bugs/writers-wait-for-a-stopped-coordinator.md).

**Cost.** The last writer makes two GETs for each database that is awake. If many writers had crashed, it opens their databases alone.

Stops of 12 databases, with the store at 20 to 200 ms on a busy machine, three times each:

| Seconds until all have exited | Before | After |
| --- | --- | --- |
| One node of three | 3.9 to 4.4 | 4.0 to 4.1 |
| The only node | 1.4 to 2.0 | 2.7 to 2.8 |
| All three at once | 1.6 | 2.6 to 4.8 |
