# Late writes accuse a node, and do not convict it

Late writes have since been [dropped as evidence altogether](one-allocator.md).

**Problem.** [The test for slow nodes](slow-nodes.md) compared each owner's delay with its peers', and excused owners whose CPU looked busy. In the first incident at full size, on separate machines of four cores, it cordoned 49 times, with one fault meant for it.
Each cordon was a promotion, and some went to standbys that were still loading, which stopped all writes for 25 to 59 s. The cluster never recovered.

| What the logs showed | Why the guards missed it |
| --- | --- |
| In the cold start, the two owners of the hottest ranges were cordoned after 6 and 8 s. Their delay was in their tables | They had cores to spare. A backlog ran on one core, so load did not look like CPU |
| The first one's standby was cordoned 4 s after it took over | The second was the coordinator, and its successor did not know who had taken what |
| One range of a hot metric was taken from four owners in turn | An overload struck a few owners at a time, and the median owner was on time |
| A standby that had loaded only some databases was promoted | It was judged database by database, but its seal ends the whole log |

## Options

| Option | Verdict |
| --- | --- |
| Lower the share of CPU that excuses an owner | Not built. A table that waits for a flush uses none |
| Allow one cordon at a time, on trial | Not built. Many victims were well again at once, so each trial would have passed |
| Time a fine timer, or a spin, to see CPU that is withheld | Not built. A node's own load delays both |
| **Ask for evidence that does not depend on the node's databases** | Built |

A late writer is now cordoned only with one of three proofs. Its time in queues and tables counts only with the last two.

- A PUT of 8 kB takes over 250 ms, and half as long again as on other nodes. The probe starts at the first late reading, so it mostly overlaps the second.
- It uses under 70% of the CPU that it did while on time, and no more than the median owner.
- Its hypervisor takes over 30% of its cores, and twice as much as of its standby's.

None is cordoned while two owners without such steal are over 0.75 s late, or before standbys have loaded all that it serves.

## Results

| | Before | With a proof |
| --- | --- | --- |
| Cordons in the first 300 s at full size, one run each | 11 | 0 |
| Late writes after the short incident's slow machine, one run each | 1.1 s | 1.25 s |
| The same in the simulation, 12 seeds | 0.8 to 1.3 s | 1.3 to 1.7 s |
| A store that is 600 ms slower | 1.2 to 1.6 s | 1.5 to **2.2 s** |
| Half of the CPU that it needs | 1.4 to 4.4 s | 1.8 to 4.0 s |

The second run at full size also had fixes for backlogs and flushes, and neither rule for steal. The guards were not measured apart. A third of the load on one machine could not tell them apart: the old code cordoned once in two runs.

**The price at full size.** In the rest of that run the real slow machine was cordoned only after 14 s, against a target of 2. The cluster was behind throughout, and another owner had been cordoned 6 s before the fault, while its host took 20 to 40% of its cores.
Which guard held the verdict back was not traced.

**What failed.** Counting lateness only once the CPU had fallen took 6.5 s in one seed, since a starved writer replies seldom. The time since its last late reply now counts as soon as the proof comes.

## Steal

In that second run, 12 of 48 machines at some time lost 40% or more of their cores to their hosts, for 5 s to minutes. Those that owned nothing still held writes as gateways and reads as followers.
So any node is cordoned after 20 s of steal over a third, and over twice the median node's. An idle guest shows no steal, so nothing can show that it is well: it stays out for two minutes, and twice as long each further time.
Half a machine is still worth something, so this takes at most one node in eight.

It was 8 s at first. In one run at full size that cordoned six nodes in 320 s, all in the cold start or the join. Others had such bursts at the same time, and were over them in 20 to 30 s with no cordon.
So some steal comes with load, probably with touching fresh memory, and I was wrong to take all of it for the machine's fault.

## A flaky test that was about something else

`a_mildly_slow_one` failed in 2 of 600 seeds. The verdict was right, and seconds later one slot of a sound owner took 287 or 241 ms from a store that answers within 200.
Only a second request can explain that. A hedge goes out at 1.15 times the 90th percentile of the last PUTs, which by chance can be under 200 ms. If it then lands before the first PUT does, the first is refused and must read the object, so the slot takes longer than either.
That is the price of hedging. The test now allows one tick of late writes.
