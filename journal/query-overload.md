# Which queries to move, and which to drop

**Problem.** At full size, 025adb94 failed a quarter to a half of the surge's queries. Its nodes declined about 22,000 tasks a second for 870 queries, and shed tasks that had used under a millisecond.
Nearly every query needs one of a few owners, so one jammed node fails most of them. **The gate is still missed at full size.**

## Four policies

| | Order among cheap queries | A query is shed | An owner declines |
| --- | --- | --- | --- |
| A, 025adb94 | Least used, then arrival | After 0.8 s, in a queue that has stood for 4 s | Any task, once that has passed its queue |
| B, a93148b3 | Those over 1 s old go last | After 6 s | Tasks that cost over 4 ms, or are 250 ms old |
| C, f4822c06 | Least used, then by lot | As A, after 8 s | Tasks over 4 ms. All, before the queue, if the cheapest wait too |
| **D, b79ecb2b** | The same | The same | Tasks over 4 ms. All, before the queue, behind 12 queries a core |

From C on, cheap queries also keep a quarter of the cores in a burst of writes. That is none on a node of under four. D ranks a read of unflushed records by its own cost, and not its task's.
Since 9348e79c, a queue that holds half of the memory for queries is shed without the 8 s. No run below has that.

Each cell is one run of `SHORT=1 scripts/incident`, on 3 to 12 nodes of one core. Every audit was exact, and no checked answer was wrong. B and D also have other changes to standbys, hot selectors and the tick,
so **no change was measured alone**. The one such run of C was lost: I deleted its store by mistake.

| Queries | | A | B | D |
| --- | --- | --- | --- | --- |
| The usual | p99, s; failed | 1.52; 0 | 0.79; 0 | Not run |
| `--dashboards 40`, 3.2 times that | Late or failed, % | 13.9 | 4.0 | 8.4 |
| | p99, s; failed | 3.6; 974 | 3.1; 0 | 4.8; 114 |
| `--dashboards 100`, 8 times | Late or failed, % | 76 | 88 | 62 |
| | p50, s | 2.0 | 12.5 | 1.6 |
| | Failed before the faults | 9,741 | 18,027 | 7,220 |
| | Failed during them | 9,925 | 24,193 | 18,497 |

At 8 times, writes were seconds late after the kill in all three, and the generator was a limit.

**B is best in a short stall, and collapses in a long overload.** At full size it failed 85% of the surge's queries. A query that had waited a second at one node was late at every node after it, its own querier included, and starved there.
A decline came only after the owner's queue, and owners with busy writes gave queries 0.03 to 0.5 cores. The usual short incident, which B passes, shows none of this. `--dashboards 100` does.

**Lots.** If each of four nodes drops 30% by arrival, 24% of queries succeed. If all drop the same queries, 70% do. So a query draws one lot, which travels with its rank.

C failed 40% in the full ramp and 55% at the peak, where df938de fails 89% and 78% on the same machines. It failed none from second 200 to 212, once 48 nodes had settled, and 55% from the cutover on.
The jammed nodes were the hot metrics' owners and their followers. In C a jammed owner reported an endless queue, so its first follower took everything. D mends that.

## One hot metric

`experiments/followers/hot_metric.py`, on three cores each, with four runs side by side. No answer was wrong. The target is 2.5 times.

| Right answers a second | One node | Three nodes | Ratio |
| --- | --- | --- | --- |
| A, 10 clients a node | 49.4, 46.8, 48.2 | 82.0, 83.3, 83.0 | 1.66, 1.78, 1.72 |
| D, 10 clients a node | 47.4, 47.6, 46.4 | 69.3, 69.6, 68.8 | **1.46, 1.46, 1.48** |
| D, 30 clients a node | 46.7, 48.0 | 118.3, 114.8 | 2.53, 2.39 |

So D is worse than A under a short queue, and I did not find out why. With 30 clients its p99 was 1.9 s, and 2 and 3 queries failed in 30 s.

## Smaller changes

- **Hot selectors across a cutover.** They were off while another node held unflushed samples of the ended epoch. In a profile of A at full size, hot views had 0.2% of the CPU, plain reads 7.9% and copies for other nodes 5.7%.
  A view now reads ended epochs once, and is used while their `Changes` stay equal. A query also waits 3 s for another's update, not 250 ms, after which each waiter made a plain read. The model test covers this. Its gain was not measured.
- **The slow machine.** Its slow queries began with the promotion, and were nearly all of lines and spans, which the cold standby had to unpack. Tasks also stayed on the slow node until the map named the new owner, which took 2.7 s
  when that node was the coordinator. They now leave once the standby serves. The p99 of 4.3 s on nodes of two cores was not reproduced, so its cause is not proved.
- **An owner declined its own tasks** while it was catching up as a follower of the same keys' other epoch. Only a task that was passed on is now declined for that.
- **Look-ups of a label's values** spelt every series that is in no file yet. They now try one for each value. With 360,000 such series on busy cores, in turn, all jobs took 369, 377 and 368 ms of CPU before, and 74, 82 and 113 after.
  All names took 336, 347 and 338 ms, and then 22, 47 and 99. Labels in files are still all decoded.
- **Groups of 200 rules** made 11,823 and 12,349 evaluations a minute in two runs, of 12,000 due, and missed none.

## What is left

- A declined task is split by range among different followers, and may return in pieces. Keys are part of every cache's key, so each piece has its own results and hot view.
- After a cutover each task makes a call for each ended database, which waits in that one's owner's queue. Tasks could share one call.
- In the surge's first 20 s, twelve nodes fail 80% of the queries.
- Of queries that wait, the dearer ones starve first, having used 4 ms or more on each node.

## Wrong guesses

- That serving fresh queries first, as writes do, would suit queries. A write waits in one or two queues, and a query in dozens.
- That calls to the ended epoch's owners caused the failures after the cutover. But look-ups of one trace make those calls too, and only a tenth of them failed.
