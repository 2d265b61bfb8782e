# Admitting a query once

**Problem.** At full size the cluster had two states at one load: 1,107 answers a second on 28 cores, or about 850 and as many errors on 39. Once tipped over, it stayed down.
Each worker shed a task after 800 ms in its queue, when the query's other workers had already done theirs. The logged failures showed 40 to 55% of the queries' CPU going to such attempts.
[Lots](query-overload.md) ordered every queue alike, but each node still cut off at its own depth. [Offers](offering-tasks.md) to followers added 18 declines to each attempt.
No threshold could mend that, because the decision came after the cost.

**The limit.** A cluster that is offered twice its capacity can at best answer at its capacity, and waste only the parsing of what it refuses.

## Options

| Option | Verdict |
| --- | --- |
| A window of tasks for each querier and worker, as for writes | Not built. 48 queriers share a worker of four cores, so a window is one task. Long tasks would come to sit in all 48, and cheap queries would wait behind them at their queriers |
| A level that each worker advertises, below which queriers drop, as in WeChat's DAGOR | Not built. It needs no calls, but a querier hears from a worker four times a second, and the level is a controller to tune |
| Ordering by each query's remembered cost | Not built. A querier sees a 48th of the traffic, and one panel costs a hundred times more for a failing service |
| Holding room until a query ends | Not built. A query spends 120 ms waiting for the map and no CPU, and holding while waiting can deadlock |
| **A line at each worker, which calm workers waive with credit** | Chosen |

Room counts only queries that want a core or the link now. A query gets in while its *crowd* is under the room: every query counts once, and again for the same tenant, shape and text.
That is the dynamic threshold by which switches share a buffer. It needs no estimate of cost, because cheap queries are gone before they make a crowd.

## The simulation

`crates/query/src/admission/simulation.rs` drives the real room, credit and patience. Nodes have three free cores. The mix is 26% rules, 54% panels, 13% searches of all nodes in two rounds, and 7% parsers of 400 ms.
Twice the capacity is offered for 16 s, and then 0.8 of it. No version wasted any CPU. These are for 16 equal nodes, which is the hard case, since no one worker holds the rest back.

| Version | Mix: p99 of answers | Answered from 2 s after the fall | A flood of parsers: cores in use | p99 | Answered after |
| --- | --- | --- | --- | --- | --- |
| The worker ends a wait once its line has stood for 8 s. Unused room is kept for 20 ms | 4.7 s | 96.4% | 82% | 8.5 s | 67% |
| A moment without a line no longer resets the 8 s | 4.3 s | 98.9% | 88% | 8.5 s | 92% |
| Unused room is kept for 100 ms | 2.1 s | 99.97% | 95% | 6.5 s | 97% |
| For 300 ms | 2.1 s | 99.97% | 95% | 5.4 s | 91% |
| The querier ends the wait | | | 97% | 2.2 s | 97% |
| In a standing overload, a query's first wait is newest first | 1.5 s | 100% | 96% | 1.5 s | 100% |

- **Wrong guess: that room need hardly be kept.** With 20 ms, a worker with one free place granted it to its whole line, while they all waited for their second workers. They then arrived as a herd.
- **Wrong guess: that the worker knows best when an overload stands.** Each worker reached its 8 s at another time, and the first to do so hid the overload from its neighbours. Queriers all see it at once.
- **Oldest first leaves a backlog** that hovers at the limit for seconds after the load falls. Newest first also cut the p99 of a flood of searches from 822 to 134 ms.
- Asking the longest line first made a flood of searches on 48 nodes, one of them slow, cost 0.02 asks for each task that ran. With all nodes equally full the mix costs 0.7. At 0.3 of capacity it costs 0.001.

**What it does not do.** If one worker is overloaded by so few queries that each querier seldom has one waiting, no querier sees a standing overload. Those queries wait for up to 8 s, and some are refused
after the load has fallen: 2% in a flood of parsers on 48 nodes with one slow. Nothing is wasted, and other queries pass.

## Real processes

16 nodes shared three cores of a machine that was busy with other work, and one of them shared its core with 40 busy loops. Every query needed every node. One run each, with no retries.

| | Best rate before refusals | Offered | Answered | CPU in failed attempts | Calls a task | Refused from 2 s after the load fell |
| --- | --- | --- | --- | --- | --- | --- |
| Shedding | 20 or more | 40 | 16.2 | 45% | 9.1 | 0 |
| Admission | 25.6 | 48 | 29.7 | 1.1% | 2.9 | 0 |
| Admission, an earlier build | 19.7 or more | 40 | 17.7 | 15% | 4.9 | 0 |
| Shedding, with 16 loops and all cores full | 30.5 | 70 | 14.0 | 56% | 14 | 0 |
| Admission, likewise | 30.1 | 70 | 31.5 | 11% | 3.8 | 0 |

Calls are tasks, declines, asks, reads and standbys' words, divided by the 15 tasks that an answer needs. The load fell to between 0.6 and 0.8 of the best rate. In all rows but the second, queries came to read remote databases during the run,
probably after a young cluster's cutover, which that build no longer made. And only the second row has the true cost of answers. A worker reported a task's CPU before its last poll
was charged, and a short task has no other, so one query showed as 4.5 ms where it took 42. That overstated the share of failures in the other rows, and understated the cost by which ranges get replicas.

## At full size

The first run with admission failed 51% of the incident's queries, against 72% before. A refusal cost 1.3 ms. But nearly every node had over a core idle.
85 to 95% of the queries of the largest metric failed, and 5% of those of one service's lines. One machine that lost 43% of its time to its hypervisor owned a range of that metric. These were found and changed, and none has yet been measured at that size:

- **Its standby took almost nothing:** 15 moves a second for 700 asks. A follower had to be half empty and have credit to give. Now it only needs to have no line.
- **Credit lapsed at 47 calm workers while a broad query waited for the 48th,** because it was spent before the wait. There was an ask for each task. It is now spent at the send.
- **Queries had about one thread on a node with 1.3 cores idle.** See [unused cores](unused-cores.md).
- **A guess that the simulation did not confirm:** that room kept for broad queries clogged the other workers. Such room now lapses at once while a core is free, which cannot leave one idle.

A test of a flood on two real nodes then failed in two runs of three, by refusing a cheap query, and showed what the simulation lacks: its tasks compute from the moment that they arrive.
A real one first waits for a standby's word, and took no room meanwhile, so the worker let in its whole line. Room is now kept until the task has computed for a millisecond, or has ended.
One run of four still failed. The querier's own gate ignored topics, so that a flood could reach followers, and the flood filled it. It now counts shapes.
Two of eight still failed, until queries of one shape beyond what its crowd allows no longer counted against other shapes. Credit and lapsed room can let those in.
The first guess was that the waiting queries' timers took up room. Moving them off the queries' accounts mended nothing, and stays because each timer was a poll.

## After those fixes

The same 16 nodes and 40 busy loops, in this order. All took 26 queries a second without a refusal. They were then offered 52, and then 20.

| | Answered of 52 | Their p99 | CPU in failed attempts | Refused a second, from 2 s after the fall |
| --- | --- | --- | --- | --- |
| Admission | 35.4 | 4.7 s | 0.5% | 0 |
| Shedding, which undercounts answers' CPU | 17.0 | 3.4 s | 55% | 2.3 |
| Admission | 25.6 | 4.4 s | 0.7% | 0 |

**Still unexplained:** in that overload followers were asked to stand in 24 times for each answer, and seldom did. They may have had lines themselves, or not have been warm. No counter told which. [Room by pace](room-by-pace.md) goes on from here.
