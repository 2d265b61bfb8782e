# Standbys by load, and pieces with their ancestors

**Problem.** In [the eighth run at full size](where-the-time-goes.md), three kinds of episode failed queries while two fifths of all time was idle.

| Episode | Failed | Cause, from the run's counters and the code |
| --- | --- | --- |
| A slow machine, a kill and a pause | 1,650 | Standbys were chosen without regard to load. A failover could put two hot ranges on one node |
| A cutover | 1,034 | Calls for reads and changes rose to 14,500 a second. Writers had joined after the new epoch was dealt, and the second piece of each range went to whichever node was lowest, not to the one that got its ancestor |
| 35 writers leave | 1,156 | One of the 12 that stayed had most of the wait. Ranges were dealt as their leavers finished flushing, with no room kept for those that had to go to a warm standby later. Any range's queries also counted as at most a quarter of a core, so hot ranges looked like the rest |

**Roofline.** A failover need load its standby with no more than the hottest range and the coldest. A split range's pieces need no call to another node if they weigh together what their ancestor did. A departure needs one move for each leaver's range.

## Changes

| Change | Alone, it gave | Measured on |
| --- | --- | --- |
| A piece goes to its ancestor's node before any other is tried, if that node could keep it | Pieces away from their ancestors: 11, 11 and 11 of 24 before, and 0, 0 and 0 after, with 27 or 28 moves | Real processes: 3 writers become 12 while an epoch of 24 ranges is pending, under 1% of the benchmark. Three seeds, the old build's runs first. The new runs came before the limit on a home's level, below |
| A log that its standby could not carry trades standbys with a lighter one | The most hot ranges on one node after any failover: 2 before, 1 after, with no move | The planner alone: 48 members, a third of the ranges hot |
| A range's queries count up to 2.5 times its writes | Not measured apart from the trade | |
| A leaver's warm standby keeps room for its range during the flush | Nothing shown. Its test finds 36 moves for 36 ranges, which is the least, but so it does without the change | The planner alone |
| A database goes where it will weigh least, which may not be the lowest node | An empty machine with 40% of its cores no longer takes a range that a sound one could | The allocator's unit test |

**Only the first was measured on real processes, and none by failed queries.** Three shared cores cannot hold enough busy nodes for a standby to be overloaded by one pairing and not by another.

## Options for the failover

| Option | Judgment |
| --- | --- |
| A standby for each database, so that a failover spreads | With one range for each writer at the peak there is nothing to spread, and each further standby reads the whole log |
| Standbys that own nothing | [Measured before](fewer-logs.md). Owners then have twice the work all the time |
| **Pair the busiest with the idlest** | Built. It costs two loadings for each trade, so trades come one at a time, and only for a burden that is high and falls by a tenth |

The promoted node's results are still cold. [Rehearsals](rehearsed-handoffs.md), an experiment, would warm only planned moves.

## What failed

- **Sending every piece home while that lowered the giver.** All 16 pieces of a large metric had one ancestor, so its new owner took half of them and passed them on. The simulation found 54 of 64 ranges with their kin, where 56 are required. A home now takes no more than a fifth over the mean.
- **Barring machines that have had steal from taking any database.** Their capacity already counts that steal, and the bar would have kept a range on a founder in a surge for one bad reading of a joiner. It was removed before any run.

## A control was not probed as a suspect

One more call in each handoff, for those rehearsals, shifted the simulation's random numbers, and a test of slow nodes failed. On the old build it also failed with 2 of 12 other seeds.
A member that had just been probed as a control for another's check waited 1.5 s for a probe of its own, since any probe counted towards the pause between two. Now only a suspect's does, and none of the 12 seeds fails.

## Not gained: a faster join

On real processes under a light load, a joiner owned its first range 5 to 6 s after its start: 1.2 s to serve, up to 1.4 s for a map that plans the move, 2.3 s for the two maps until it has been steady for 2 s, and 1 s for the handoff. With 90 MiB to replay on crowded cores it took 8.6 s.
The rest of the 10 to 20 s at full size is presumably loading, which was not profiled. Each joiner already begins with the hottest range of the fullest node, and that choice now sees the whole cost of its queries.
