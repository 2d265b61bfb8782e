# What a task costs before it reads anything

**Problem.** A query that names no metric or service has a task on every node, and each cost 0.6 to 2 ms with nothing to read. The incident's mix cost 12 to 18 ms on 48 nodes, and the goal was 4.

**The limit.** The profile is flat: no function has 2%. CPU time follows the threads' wake-ups, at 55 to 65 µs each on these virtual machines, with their cold caches.
The mix has about ten tasks, so 4 ms allows seven wake-ups for each, the querier's included. A task had 10 to 29.

Two fifths of the time was on the control thread. Each read asked the standby for [its word](self-promotion.md), and a task reads two or three times.

| Change | Its own sign |
| --- | --- |
| One word serves all reads until another task or call arrives at the node | Words for a broad PromQL query on 16 nodes: 34 to 17. The control thread: 6.9 to 3.3 ms |
| Words are 15 ms apart once reads share them | With the first, at 180 tasks a second on each node: 1.7 words a task to 0.45 |
| The querier gathers replies on the sockets' thread, and wakes the query once | Wake-ups of the budget's threads for a broad LogQL query on 16 nodes: 64 to 39 |

| CPU ms and wake-ups for a query, less the idle cluster's | 16 nodes, calm: before | After | 4 nodes, 180 or 360 queries a second: before | After |
| --- | --- | --- | --- | --- |
| One metric | 6.0, 87 | 3.3, 48 | 2.8, 41 | 2.1, 28 |
| Samples by another label | 15.8, 268 | 10.4, 158 | 4.2, 60 | 2.9, 37 |
| Lines by another label | 9.9, 162 | 8.4, 151 | 3.2, 49 | 2.6, 38 |

These are single runs on a busy machine. The first cell was 4.0 ms in another run that had the same calls. By arithmetic from the loaded figures, the mix on 48 nodes falls by a quarter to a third, and misses the goal.

## Not built

- **Batching a peer's tasks.** Each of 48 queriers sends each worker four tasks a second, so even a wait of 100 ms would seldom join two. A query's own selectors leave together, and can share a packet.
- **Running a tiny task on the sockets' thread.** It would save two wake-ups of nine. But nothing tells beforehand that a task is tiny, and a long poll there would hold up every query's calls and files.
- **Having the querier collect the standbys' words.** A broad query calls every standby anyway, so this would halve its packets. It changes the protocol for fresh reads, and needs the model first.
- **An index of the values that each node has,** as in Monarch. Only that makes a broad query's cost stop growing with the cluster.
