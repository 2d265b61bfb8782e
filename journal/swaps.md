# An owner and its standby swap roles

**Problem.** Every write needs nearly every owner. At full size, 76% of the late writes waited for a machine whose host took a quarter to over half of its time. Three in four such spells lasted under 20 s, and the allocator's move came after 5 to 15 s,
to a taker that had yet to load. A cordon was quicker, but it sealed the log, and left the old owner nothing to go back to.

**What was built.** The pair agrees in the call that it keeps open, and does an ordinary handoff without waiting for a map. The former owner follows with the tables that it has. [The manual](../docs/internals/failover.md#swaps) has the rules.

## What it gains

`scripts/fleet/scene.py --schedule steal`: seven nodes of one core, of which one is nearly always robbed of 25 to 60%, by signals. Test builds ran by turns, one run each, and every audit was exact. The figures are of the 44 s of steal.
"With swaps" is the second rule below, with the cordons for slowness put off, and none of the other work of this release on speed.

| Seed | Late writes, % | With swaps | Writes' p99, ms | With swaps | Late queries, % | With swaps | Queries' p99, ms | With swaps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8.7 | **1.9** | 2,860 | **548** | 9.7 | **under 1** | 5,590 | **368** |
| 2 | 9.8 | **2.4** | 3,150 | **611** | 9.9 | **under 1** | 4,530 | **345** |
| 3 | 5.2 | **2.2** | 823 | **574** | 8.2 | **under 1** | 4,470 | **324** |

The later rules have no clean run of the scene. One of the third had 6.6% late, but tests shared the machine, and its steady phase had 24%.

## At full size it did harm at first

The third rule below, with a threshold of 15% and no look at the standby's load, ran the whole incident on machines with 2 to 7% of steal. Owners that had lost 15 to 18% for a moment lent everything, one of them a second before the surge.
Their borrowers then had twice the load, made 20 to 90% of all writes late for 20 to 70 s, and gave nothing back. The run had 8.7% of its writes late, which was no gain. The scene had not shown this, since its spells meet no surge, and its nodes have room for two shares.

I had kept load out of the rule so that pairs would not flap, and so also out of the question whether the standby could do the work. Now:

- An owner lends only from a quarter of its time.
- A standby accepts only if its own work and half of the owner's fit in 80% of its cores. The half is an estimate.
- A borrower with over 5% of its writes late offers the loan back after 3 s, and borrows nothing for 30 s. The lender takes it unless it is still robbed. Letting it take them whenever it lost less than was late sent databases on tours.

Lending only a part was not built: an owner with any database left still holds up nearly every write. These three have been tested only in the simulation.

In the simulation, on eight seeds each, an owner has handed everything over about a second after it began to lose half of its time, 1.1 to 1.5 s after it became the incident's slow node, and 1.6 to 2.1 s after its store alone became 300 ms slower.
No write is late for the swap back. Under random spells on twelve nodes, three seeds had 88, 80 and 80 swaps of a database for 64, 52 and 56 that were robbed, counting the ways back, and no other move.

## Who decides

| Option | Why not |
| --- | --- |
| The coordinator, by heartbeats | A heartbeat and a map add up to 1.5 s. Not built |
| **The pair** | A standby may claim at any moment already, so the protocol needs nothing new. An owner only has to know that a claim may be a swap, or it would give up at its next commit |

## The rule

Lateness alone cannot decide, since load would move with the databases, and the pair would pass them back and forth. So the owner must also find a cause in its machine: time that it lost, or a store that is slow for it alone.

| Rule for lost time | Result |
| --- | --- |
| 15% in each of two spans of 0.4 s, and a late write | 3.8% late on seed 1. Swaps were accepted 1.1, 1.1 and 2.5 s into their spells, and those seconds had four fifths of the late writes. An owner does not see how long a message lay in its socket, so it counted 6 to 15% late when clients saw 25 to 38% |
| Spans of 0.2 s, and from 30% no wait for a late write | 1.9%. But an owner with a smooth 31% of steal that kept up was swapped, and so were some where all were robbed, since the standby's longer means lag at the start |
| **15% in three of the last five readings, 0.1 s apart, and from 40% no wait.** The standby is also judged over the owner's 0.4 s | It passes both cases. At full size, an owner that lost over 40% had 4,200 late writes in 10 s, against 16 under 10% |

A slow store is told by small PUTs, since a slot may be slow for its size, and a standby may write no slots. The owner needs one slow probe, and the standby five quick ones: at a store that is erratic for all, one would often be lucky.
After a slow probe it needs two quick rounds, or the end of everybody's trouble would look like an owner's own.

A lender takes its databases back after 30 s without trouble. Never going back was not built: shares would pile up, although on no node more than two.

## An owner that turns follower

An owner's table is ahead of the log in three ways, and its heir has only the log.

| The table has | Answer |
| --- | --- |
| Series and samples that were staged as the release left | A *pass*: the log holds the release back, by one short slot, while a write is between its table and the queue. Closing the table first would have cost every handoff that slot |
| Series that it has ended since its last freeze | It is loaded anew. That takes a tenant at its limit, or a purge |
| A freeze that is not committed | It stays, and the rule for any frozen follower applies: the heir must announce the same one |

I expected the second to lose samples, and wrote the model so. With that safeguard removed, 120 seeds of the real tables lost none: a follower that meets an unknown series has a gap, and is dropped. So it only spares a spoiled follower, and the model now says that.
Forgetting the freeze does lose samples, in the first seed.

The guard also found [a real loss](bugs/former-owner-opens-a-table-without-its-slots.md), in one seed of 48, after two runs of the same seeds with other timings had passed.

With a flush every few seconds and a tenant at its limit, as in that guard, about half of the former owners load anew. In the scenes above none did.

## Still open

- **A robbed node is still a gateway.** That is most of what is left in the scene: 1 to 16% of a second's writes, with one node of seven. It should fail `/ready` for the spell, which needs the coordinator's limit on how many do.
- **A stall of a quarter of a second is still a failover,** with a seal and a loading. One came in three scenes, and made 28% of a second's writes late.
- **The lender has no lease until the next map.** If the borrower dies in the swap or just after, writes wait up to 2.7 s in the simulation. [A third lease](bugs/handoff-leaves-no-standby.md) would end that.
- An owner whose standby is robbed too, or is not warm, keeps its databases.
- The claim and the backup are two PUTs in a row before the release, and the backup could go beside it. That is about 0.1 s of the 0.5 to 0.85 s that a swap takes on real processes.
- Each new owner flushes within a tenth of the flush interval, so a spell costs its databases up to two early flushes. That was not measured.

## A false alarm at a store that fails requests

With a tenth of everybody's requests failing, an owner's one probe was retried, and so slow, about once in a hundred times. It then swapped, and two tests of the simulation that expect no change of leases failed.
Now an owner's store is slow only if most of five probes are. Asking that of all five failed: the quickest of them often hid a store that was 200 ms slower. It costs five times the small PUTs while an owner's slots are slow.

[The second run at full size](where-the-time-goes.md#what-stands-in-the-way-of-the-gates) shows that the rule with room at the standby lends too little.
