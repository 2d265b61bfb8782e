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
