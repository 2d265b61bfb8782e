# Spells of slowness move nothing

**Problem.** In the incident at full size, 107 databases moved outside the join. 57 left a machine that its host was robbing, and 36 went back to one. But 45 of 59 spells of steal were over within 20 s, and the first move came 5 to 15 s after writes turned late.
Each left a cold taker, which then had a long line of queries in 23% of its windows, against 1.4% for other nodes. Steal also made the twelve founders uneven: two had been emptied when the surge came, and two others had 77% of its wait.

**The limit.** A spell needs no move, now that an owner can swap with its warm standby and both answer queries. Only a machine that stays slow does.

## What went

| Mechanism | What does its work |
| --- | --- |
| Steal as lost capacity, with its curve, its memory of minutes and the share that was excused | The swap. Placement no longer reads steal |
| Urgent moves, judged by the present | The swap, and tasks that go to the shorter line |
| The check of writes that wait for a core | The swap, which compares the same pair within a second |
| Trades of standbys by load | [A ring of standbys](ring-of-standbys.md). Its test asserted at most one hot range on a node after any failover. There can be two again, until one is passed on, which takes under 5 s in the planner's test |

## What a slow machine now meets

| It has been slow for | What happens | Loadings |
| --- | --- | --- |
| About a second, with late writes | It swaps. The planner names it the standby in the map that records this, and goes on counting the databases as its own | None |
| 1 to 2 s of stops or slow PUTs, or 10 s of steal | It loses its clients and the coordinator's office, and is given nothing more | None |
| A minute. With slow PUTs 12 s, or 2 s if it still owns | It is cordoned, and the allocator deals its databases anew | As for a lost node |

## What failed in the simulation

- **A minute for slow PUTs too.** An owner whose store was 200 ms slower took 5.5 s to swap in one seed, where the checks had found it after 2. And a borrower whose store then turned slow had only its slow lender to swap with, so writes were late for over 2 s. The swap does not cover this check.
- **A coordinator with a slow store that resigned at once.** Its verdict was on no map, and after its swap it made no PUT that could betray it. So it stayed a standby for good. It now resigns when it is cordoned.
- **Cordoning the slow standby of a slow owner at once,** so that it gets one to swap with. Two spells that met then made 14 moves in 150 s, on twelve nodes. So such a pair now waits its spell out, and its writes are late meanwhile.

## Options that were dropped on paper

- **Delete the checks for stops and slow PUTs too.** A swap relieves an owner, but not a slow gateway, coordinator or standby.
- **Keep them, and tolerate 30 s.** A node that stops for 1 s in 3 would need minutes to reach that. It would be given databases between its stops, and be sealed at each. So detection stays quick, and only the sentence waits.
- **Let the planner hand lent databases back.** It cannot see every reason for a swap, and so would need a back-off of its own beside the pair's.
- **Count steal with the stops, at 1 s.** Touching fresh memory brings bursts of steal, so every joiner would be slow just as it loads.
- **Charge half of a database's queries to its standby.** A database's cost already has its queries on all nodes, and is charged to its owner. If that is even, the routing can always do as well, by sending every task to the owner. Charging the standby would make each move change two more nodes' levels.

## Results

The planner alone, with 96 ranges on 48 members that do at once what the map says. There are 30 spells in five minutes, of 25 to 60% steal, and three in four last under 20 s (`the_spells_of_an_incident_move_next_to_nothing`).

| Three seeds | Moves | Databases whose standby changed |
| --- | --- | --- |
| Before | 41, 37, 44 | 94, 91, 90 |
| After | 5, 0, 5 | 14, 0, 14 |

## The join

On real processes, three writers were joined by four that began to serve within 0.15 s of each other. The first heartbeat had a map written at once, when only one of them had been called. So three began to load a whole map later, after 1.3 s.
That map now waits 250 ms for those that start together, as it already did for leavers. The rest of the 3.4 s until a joiner owned was loading, one more map, and a second for the handoff. A joiner answers queries as soon as it has loaded.

**Nothing was changed for the cold start, the cutover or the departure.** In a cold start at full load, two of the three owners that had 97% of the waits were losing time to their hosts, and the nodes whose loads were logged had about even shares.
The first epoch is cut before any key has been seen, so the planner has nothing to deal it by.
