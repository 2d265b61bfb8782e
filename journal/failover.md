# Failover in 3 s

**Problem.** A dead writer held every write for 6 to 7 s, past many senders' time-outs. The target is 3.5 s with no error, for the
coordinator too, and 7 s for a one-way cut or a split. Yet load must not cost a live node its lease.

Simulated figures are the longest write in the worst of 20 seeds, with the store at 20 to 200 ms (`sim/failover.rs`).

## The chain and its floor

| Step | Before | Now | How |
| --- | --- | --- | --- |
| Silence until the lease ends | 2.5 s | 1.6 s | Heartbeats every 250 ms, none waiting for the last one's reply |
| Until the map may be written | up to 1 s | 0 | Writes are on change, and put off while a member is late |
| The write | 0.2 s | 0.2 s | |
| Until the heir has the map | 0.2 s | 0 | It comes with the hint |
| Grant wait | 2.65 s | 0 | Read leases |
| Opening and the first slot | inside the wait | about 0.7 s | |

With the waits gone, the floor is the lease and four round trips to the store: 2.4 s. The simulation gives 2.7 s.

| Design | A killed writer |
| --- | --- |
| Format 1 | 6.4 s |
| The new timers and read leases, on a log for each database | 3.0 s |
| With one log for each writer as well | 2.7 s |

## Ending the right to read with the lease

The grant wait exists because an old owner may answer from a map that is 2.5 s old. Three ways around it were weighed.

- **Mark a suspect on the map**, and let the wait run from the mark. It needs a second map write within a second, which GCS and R2 refuse.
- **Confirm each read with the coordinator**, as Raft's read index does. No clock is needed, but every read of 480 nodes meets at one.
- **A read lease in the heartbeat's reply**, on top of the fresh map. This was built. It is only a shortcut: where the coordinator
  cannot be sure, it marks nothing and the old wait applies. An owner without a lease reads the map after the request came, so a lost
  coordinator stalls no other owner's reads.

The coordinator needs a grantor of its own, so the map names a deputy, and the same exchange runs backwards between the two.

The model (`read_leases.rs`, 4.6M states) has eight safeguards, and fails without each. One seemed needless at first: a lease counts only
under the grantor that the holder's map names. It is needed as soon as a grantor may hear a request and decline it, as it does for a
member that it is about to cordon.

## Elections

The map used to be the coordinator's heartbeat, at a PUT a second: 2% of all the PUTs allowed. It is now written every 3 s, so members
judge the coordinator by their own heartbeats. A node that is cut off would then depose a healthy one, so a candidate first canvasses
the others. That also replaced two mechanisms: notes left in the bucket by members that could not reach the coordinator, and a new
coordinator's second of waiting to learn who is alive.

| Fault | Before | Now |
| --- | --- | --- |
| The coordinator is killed | 6.2 s | 2.7 s |
| A node sends nothing, or receives nothing | not measured | 3.3 s |
| No node can call a writer | 27 s | 6.2 s |
| A split, with 1 to 6 of 8 nodes keeping the bucket | 14 to 20 s, on real processes | 6.7 s |

A split is slow because the lost members' grantor is lost with them, so the grant wait applies. Two first attempts took 7.7 and 8.0 s:
members that had not answered the canvass were dropped only by a second write.

## Load against a short lease

A lease of 1.6 s is six heartbeats. Three things keep it from being lost to load. The coordinator takes its own pauses off everyone's
silence. A member whose heartbeats were over 0.5 s apart in the last minute gets three times the excess on top, up to 5 s. And most
members falling silent together wait 1.5 s more. In the simulation five nodes are paused at random for 0.1 s, rising to 2 s, and none
loses a lease. A first stall of over 1.6 s still does, and must, since it cannot be told from a pause.

A wrong guess: that a heartbeat which reports no reply for 450 ms shows a one-way cut. A pause of the coordinator followed by one of the
member looks the same, and cost a lease with both under 0.9 s. Only a steady run of such heartbeats counts now.

## A node that cannot PUT

Its heartbeats are fine, and after an outage of the whole store every node reports slow PUTs, some for longer than others. A rule on
reports alone would therefore move leases as an outage ends, and would take them from a node whose link is merely full. So reports only
start a test: a 16 KiB probe on the suspect and on two other members at the same moment, four times over. It has no lease after 5.4 s
at the median, and 10.7 s if it was the coordinator, which must stand down first. Forty outages of four kinds moved none.

A writer that is short of CPU passes that test. In a run on 48 machines, two on starved hosts held every write for 100 s. Such a
writer is now drained by planned handoffs, if its parts are late for 5 s while most writers have cores to spare. The cause may be its
range instead, so a database that makes a second writer late stays there. This has run only in the simulation, whose first trial
drained the last two writers to recover from an overload of all.

## A clock that stands still

After a hypervisor's pause a node may believe that its map is fresh. Comparing the time of day with the monotonic clock would catch this
only once something has set the time. Asking the bucket costs each read 20 to 200 ms. Asking the next member by id costs one shared
call, beside the read. It compares the last generation that changed a lease, or each routine write would make reads run twice.

## On real processes

`experiments/coordination/faults.py`: six nodes, their store and the generator on three cores in all, at 3% of Larkspur with its
queries, and a sender that writes to every range ten times a second and never retries. No write failed.

| Fault | Longest write, two trials |
| --- | --- |
| A writer is killed | 2.44, 2.25 s |
| A writer is paused | 2.10, 2.16 s |
| The coordinator is killed | 2.23, 2.54 s |
| The coordinator is paused | 2.72, 2.87 s |

At 1% of Larkspur, a writer whose PUTs vanished had no lease after 5.6 s, and a coordinator whose PUTs took 5 to 8 s after 10.8 s.
Failing 10% of all requests for 25 s, and then all of them, cost no lease. These tables are small: opening a full-sized one takes longer.

An earlier run had one trial of 4.39 s, which is the lease and a grant wait. Its cause was not logged. Two cases still had the wait: a
database that had changed hands in the last 2.65 s, and one whose successor died. Both are now exclusive, since a direct handoff shows
that older maps have expired, and an owner that gets its own database back need not wait for itself.
