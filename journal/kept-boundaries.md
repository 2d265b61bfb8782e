# A cutover splits hot ranges, and leaves the rest alone

**Problem.** Each epoch was cut at the quantiles of the last minute's keys. In a run at full size no inner boundary survived, 57% of the keys changed owner, and each old database was read by 2.7 nodes.
A query's calls rose 3 to 12 times, although only eight of 48 ranges were hot.

**The floor.** A range with the same keys and the same node as its ancestor adds no call. A piece on another node adds a task to its metric's queries, and two calls for as long as its ancestor is awake.

## Where to cut

| Option | Verdict |
| --- | --- |
| Quantiles, moved to an old boundary if one is near | Reasoned. One hot range shifts every later quantile, so few are near |
| Split the heaviest, and merge the coldest pair to pay for it, in turn | Built, and lost. Merges in order of weight strand single ranges between pairs. With 6 hot ranges among 48, and no more allowed, the busiest of 12 owners had 1.40 times the mean |
| **One pass from left to right, under a limit that is raised only until the ranges are few enough** | Built. The same case gave 1.20, and 1.16 once pieces were dealt by their ancestors' cost |

A first version merged only two whole ranges. With one hot range and two idle ones on three writers, one writer was left with nothing. So a split range now takes in a neighbour that fits into its pieces.

The price is evenness. Ranges lie between about 0.8 and 1.25 times the mean, or lower between two warm ones, where quantiles made them equal to a few percent.

## When to cut

| Rule | Before | Now | Why |
| --- | --- | --- | --- |
| In calm hours | Twice the mean range, for 15 minutes, into as many ranges | 1.5 times, and the number may grow | The first epoch's hottest range had 1.8 times the mean, and so was never cut. Merging warm ranges to pay for a split would move keys for nothing |
| In a surge | After 3 minutes, and only while the median writer was calm | After 30 s, unless the median writer is as busy as that range's owner | An incident is never calm |
| A new cluster's first load | After 12 s, if the writers were idle enough | Never | In 9 of 11 long runs it came during or just after the cold start, and registered every series twice |

An epoch for splits does not open if the keys show none, so one hot key no longer opens one every 15 minutes. The rule for a surge has been tried only on the planner alone.
Its epoch begins at the horizon, two minutes later, so moves and replicas must still carry the first minutes.

## Results

Sixteen nodes with 16 ranges and a small load, then 32 ranges. One histogram has most of the load. Queries go one at a time, so the counts do not depend on speed. Each cell has the runs' lowest and highest:
three runs of the old version, of which two went on to 140 s, and two of the new. The new one also has [keepers](keepers.md), the new allocator, fewer calls to standbys, and no gathering of a split metric's tasks.

| Calls for one query | Old: before | 35 s after | 140 s after | New: before | 35 s after | 140 s after |
| --- | --- | --- | --- | --- | --- | --- |
| Graph of a small metric | 12–15 | 14–23 | 13–23 | 11 | **9–10** | **8** |
| A service's lines | 8 | 10–15 | 13–14 | 8 | **8–9** | **10–11** |
| Lines by another label | 31 | 85–89 | 72 | 31 | 64–73 | **35–39** |
| Search of spans | 47 | 136–138 | 126–129 | 31 | 63–69 | **36–38** |
| Rule on the split metric | 13–16 | 65–75 | 42–45 | 9 | 57–67 | 29–30 |
| Graph of the split metric | 14–17 | 61–69 | 69–70 | 10 | 52–57 | 31–37 |

**The target of 1.5 times is met by queries that meet no split range, and by broad ones once the ended epoch sleeps. It is missed for the split metric,** whose tasks went from 4 to between 11 and 16.
Its rule took 5 to 7 ms of CPU at 35 s, against 0.5 before the cutover and 3 to 4 in the old version, which gathered those tasks. At 140 s it took 1.5 ms, against 4.
The other queries' CPU rose 1.3 to 4 times at 35 s. Their data had grown too: with no cutover it rose up to 1.3 times.

The cause is the key. It ignores the service, so a selector meets every piece of its metric, and each piece reads all of that metric's older blocks. No choice of boundaries changes that. A key with the job in it would.

With 1% of the benchmark's load on 12 nodes, one run each:

| | Old: boundaries kept | Ended databases that another node reads, counted for each node | New: kept | Read by another node |
| --- | --- | --- | --- | --- |
| 48 ranges to 48 | 0 of 47 | 11 | 38 | 4 |
| 48 to 96 | 0 | 14 | 33 | 7 |

Both versions left 92 to 95% of the keys with their owner there, since no writer had joined, and neighbouring ranges shared a node.

## Not built

- **One call in place of two.** A piece's task asks its ancestor's owner what has changed, and then for unflushed records, of which there are usually none. The first reply could say so.
- **Keeping the pieces of a light range at home.** The allocator evens idle databases by their number, so in the run above pieces left nodes that had nothing to do. Under a real load they would leave anyway.
