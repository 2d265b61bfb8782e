# An ended database sleeps first, and is tidied afterwards

**Problem.** A database of an ended epoch stayed owned until it was quiet, compacted, and rid of the files that its compactions had replaced. That is at least 120 s, the compactions, and 150 s.
In a run at full size none had unflushed records a few minutes after the cutover, yet 40 of 48 were still owned at the end. Meanwhile each held all its series on two nodes, moved when writers came or went,
and cost every task that read it from another node two calls, and its owner two more to its standby.

**The floor** is no call at all: once every record is in files, a version of the manifest says everything.

## Options

| Option | Verdict |
| --- | --- |
| A read-only flag on an owned database | Reasoned. Readers, gateways, fences of imports and placement would each learn a third state. A late write would need a new token anyway, or a delayed report of rest could undo its reopening |
| Sleep at once, and never compact | The last flushes stay as small files for the whole retention |
| Let the owner go on compacting under its old token, without its tables | Reasoned, and unsafe. A commit that was cancelled with the tables may land after the listing of litter, and name files which that listing has condemned |
| The same `Database` type, with empty tables | Reasoned. It would still need a place in a log |
| **Dormant at once, with a keeper under a new token** | Built |

A keeper's claim is the one that a restored map already used to put a database back to sleep, so it fences out the old owner's last commit. The map's state is still `Dormant`, so no reader or gateway changed, and placement never sees a keeper.
A keeper that dies is replaced by another, which loads nothing. Before, the new owner loaded every series in order to go on compacting.

## What it gains alone

In the [count of calls](kept-boundaries.md#results), a search of all spans made 63 to 69 calls 35 s after a cutover, while the ended databases were owned, and 36 to 38 at 140 s, once they slept. Before the cutover it made 31.
The version before this change made 136 to 138 and 126 to 129.

## What the model showed

Queriers cache a dormant manifest by the version in the map, for good. So the keeper may not count the 150 s from its commit, as an owner does. It reports its last version, waits until the map names it, and only then begins to count.
`model::keeper` fails without that wait, and without each of five other safeguards.

One race came from reading, and not from the model. A keeper may write the manifest's backup after a new owner has read it. That owner took a backup whose log it did not list for a successor's, and gave up.
A backup that lists no log, and from which its own manifest descends, is now a forebear.

## Costs

- A keeper takes a claim, a backup, two listings and two more changes of the map for each database.
- It runs one job at a time for each signal, where an owner runs two. Replaced files stay until all its jobs are done.
- Compactions that the owner began in its last seconds are thrown away.
- **A record that comes 2 to 5 minutes late now waits for an opening,** as later ones always did.

## Not built: a late write that loads no series

Waking still loads every series of the database, on its owner and then on its standby.

| Option | Against it |
| --- | --- |
| Load the table of samples at its first write | It spares late lines and spans only. And wakes are admitted by the memory that their opening takes, so a later load would pass that by |
| Load only the families that a late part names | The right one. A table hands out ordinals, and judges repeats, from a dictionary that it takes to be whole, so this is a change inside the table and its followers |
| Sleep after 15 s of quiet, since a sender with a slow clock keeps its database awake anyway | Every long span and every agent's retry would wait for that opening |

## A split range is flushed as it ends

An ended database was flushed once it was no longer current, 10 to 15 s after the cutover. Until then each task of a piece on another node had the old owner match, spell and copy its unflushed series.
A database whose keys have another owner in the next epoch now also flushes when the map's time passes its end. One that stays on its node is read in place, and is spared the extra flush. This was not measured under load.

Its first version also flushed every database that was woken after its end. With late data in 480 databases, the simulation's writers made 10.1 PUTs a second while those woke, against 8.5 without that.
