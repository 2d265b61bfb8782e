# Room by pace

**Problem.** With [admission](admission.md), a third to a half of the incident's queries still got 503, while 20 to 45% of the machines' time was idle. Two full runs' counters were read node by node.

| In the third run's peak | Waiting for room, queries | Idle cores | Cheap queries, cores | Budget's threads: ran; waited |
| --- | --- | --- | --- | --- |
| The node most waited for | 994 | 0.52 | 0.37 | 0.81; 1.14 |
| The second | 241 | 0.56 | 0.46 | 1.15; 1.35 |
| The sixth | 47 | 0.95 | 0.37 | 0.99; 1.01 |

Five causes were found. They multiply, and none is a lack of cores.

1. **Queries had one thread, and a thread is not a core.** It ran for 40 to 50% of its time, and waited for the kernel in the rest. So every node that was waited for gave queries about 0.4 cores, whatever they asked. The budget counted the write threads' waits as need: 4.6 cores of 4.
2. **Room was a count:** 13 queries of one shape, or 20 in all, whether they took 1 ms or 400. A hot owner gets 700 tasks a second, so a pause of 20 ms filled it. There were then as many calls for room as tasks.
3. **Four heavy queries made a node seem busy,** and they stayed for seconds, since they had a quarter of that thread. Room that was granted to a query which waited elsewhere was then kept for 300 ms. Broad queries alone could fill every place that way.
4. **Each poll's end looked at the whole line,** under the budget's one lock. With a thousand waiting, that took a share of the one thread.
5. **A standby that owned ranges never took lines or spans,** so no broad query of those could move. PromQL did move, 600 to 1,600 times a second. The nodes whose profiles had the most cold evaluation were such standbys.

A range that came or went also made its node's other ranges cold, because kept results are named by a task's keys, and a task had all of a worker's.

## Options

| Option | Verdict |
| --- | --- |
| A larger room | The dear shapes would queue for seconds, and time out after their cost |
| Let everyone in while the queue of polls was lately empty | Not built. Each such moment would let in the whole line, however dear |
| No calls for room: a querier holds a shape back while its last task at that worker is overdue | Not built. It holds queries back from an idle node behind one long query, and its bound grows with the number of queriers |
| **A shape may have as many queries at a worker as it has finished there in the last 200 ms** | Chosen. By Little's law that is a queue of 200 ms. It needs no estimate of cost, and a flood of dear queries gains nothing from it |

Only queries beyond that count as a crowd, and the old rule holds for those. Credit names the shapes that must still ask, so a flood no longer makes every other query ask.

## The simulation

48 nodes, and twice the capacity. Each row adds to the one above.

| | Equal nodes: answers, of capacity | Panels; searches answered | Calls for room, a task | Parsers with one slow node: answered from 2 s after the fall |
| --- | --- | --- | --- | --- |
| Pace | 0.87 | 6%; 92% | 0.08 | 97.6% |
| A task's place counts 0.1 ms for each of its query's workers | 1.77 | 100%; 37% | 0.05 | |
| The worker also ends waits in a standing overload, and serves the newest first | 1.77 | 100%; 37% | 0.05 | 100% |

The count had needed 0.7 calls for a task. The last two rows were measured after small further changes, so they show each cause and are no exact difference.

- **Pace alone starved panels.** A search's tasks are the smallest, so they went first on every node, though the search costs nine panels in all. The count had hidden that by keeping searches out.
- **The case that the count had missed** was one worker overloaded by so few queries that no querier saw it. With the queriers' patience at the worker too, 16 equal nodes refused 1% after the fall. Its patience is now 1.2 s. Of 0.8, 1.0, 1.2 and 1.6 s, only that met every limit with the test's seed.
- Lateness now fades twice as fast as it grows. Before, a flood of parsers on 16 nodes had 0.2% refused after the fall. Two other seeds still refuse up to 0.6% in one case each, so that limit of 0.1% is not met with a margin.
- The simulated node had not put rules first, as the budget does. With pace that showed as refused rules.

## Real processes

One node on three busy cores took a twentieth of the incident's samples and 500 PromQL queries a second, for 175 s. With pace but one line for all shapes, 54,855 of 70,922 queries failed, and a fifth of the budget's CPU went to looking at the line.
With a line for each shape none of 71,014 failed, and the p99 was 0.8 s. Each is one run, and the second build also had the writes' new locks and priority.

At full size the failures fell from 32% to 1.3%, and to none at the calm peak, where calls for room fell from 5,260 a second to 42. That run also had the key by job, lowered threads for queries and other machines, so the gain cannot be divided.

## What that run showed

What was left were episodes: the surge on 12 nodes, a machine that lost half of its time, and each failover.

| Seen | Cause | Change |
| --- | --- | --- |
| A standby with 1.1 cores idle refused 2,800 tasks a second, and took 66 | Tasks that had moved waited for their owner's position, and their kept room counted as a crowd | It stands in unless a query waits there for room or a core |
| In the surge, 5,800 asks a second for a stand-in, and 270 moves | Credit did not say that a worker would refuse | Credit says so |
| A flush had 0.4 to 0.6 cores, as much as four threads of queries together | It keeps the writes' priority while they seem to need every core | It gives way for the first 15 s in which queries wait, and for a fifth of the time after that |
| Every query of an episode was late | A backlog was served oldest first for 8 s | Newest first once three queries are late |

In a simulated surge of 1.3 times the capacity for 12 s, the queries that were late or refused fell from 2.8 times the excess to 0.9. The other three changes were not measured alone.
On two real nodes at 400 queries a second, one was stopped for 90 ms of every 100 until its standby took over. No query failed, before or after these changes, and the p99 was 1,090 and 913 ms before, and 1,010 and 719 after. That is too few runs to show a gain.
Waiting 12 s and not 8 before refusing halved that surge's refusals, but queries that needed a very slow worker then kept others from idle ones. It was not kept.
