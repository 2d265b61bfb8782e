# The bucket alone must be enough

Outside tests showed five ways in which 0.6.0 lost acknowledged samples on a store that had lost nothing. Hundreds of random faults had missed them. Each needs an exact order of events, and the simulation,
which can try such orders, ran a toy table that has no series. There were two causes:

1. A freeze held labels and marks from slots that were not yet stored: [two failovers](bugs/second-failover-loses-samples.md), [an ended seed](bugs/ended-seed-swallows-samples.md).
2. A follower took a rightly deleted object for a lost one, and was promoted: [a file](bugs/slow-standby-strands-late-samples.md), [a slot](bugs/lagging-standby-reports-false-loss.md), [a whole log](bugs/lagging-newcomer-loses-samples.md).

## The guard

The simulation's module `heirs` runs real nodes with the real engines. After each acknowledged slot it copies the bucket, opens each database from that, and compares a query with the acknowledgments.
It then asks an owner or a follower the same. A seed has about 300 of each, and takes about 2 s.

The cold opening uses the real manifest, scanner and tables, but not a whole node, which would first wait some seconds for leases. Each seed ends with one real cold node and `fsck`.

| Code | Seeds | Failed |
| --- | --- | --- |
| 0.6.0 | 200 | 21: 8 with an unknown series, and 13 with a follower's missed file |
| With only the first cause | 48 | 6, all with an unknown series |
| With only the second | 48 | 8: 6 by a missed file, and 2 by a false gap |
| With both fixes | 2,360 | None, but for the harness's own below |

Three things were wrong with the guard at first:

- It met no false gap in 200 seeds. Samples never stopped, so their flush always made a laggard open that table anew. Senders now sometimes have only lines and spans while a follower is stalled.
  The two rows with one cause, and the last 200 seeds, are with that change.
- Its last audit started over only once if a file was replaced under it, although files are deleted after 2 s there. That failed 3 seeds with both fixes, and one of 0.6.0. It now starts over as a querier does.
- It took the note that a line is a repeat for a refusal.

A seed stops at its first failure, and none was seen to stop at a swallowed seed. The test of the table and the model show that.

`treering-faults --cold-audits` does the same to real processes. A node on a copy has the live cluster's secret and addresses, and would ask those nodes to release their databases. An outside script kept it apart
in a network namespace, which needs privileges. So the copies are made after each fault, and opened once the live nodes are gone.

In one run of the scenario `heirs` for 50 s, with three faults, the live nodes of 0.6.0 kept every promise, and one of its three copies had an unknown series. With the fixes, all three were whole.

## Cutting a freeze at the log

| Design | Verdict |
| --- | --- |
| Freeze only when no slot is in flight | A busy log always has some, so writes would have to stop. Not built. |
| An heir flushes its inherited freeze before it logs | It adds a flush to every failover. Not built. |
| Index labels only when their record is applied | Indexing is the dearest step of a new series, and would move to the one task that applies. Not built. |
| Cut at the first ordinal that is not applied | Labels that are stored again after a loss have old ordinals, and a sweep can end their series too. Used only for the assertion. |
| **Leave out the ids that unapplied records define, and index them again in the next generation** | Chosen. |

The rows stay in the frozen index, which cannot drop any, so for the length of a flush both generations have them. Plain reads drop the second by its id. A kept view would have tailed such a series twice,
so the carried rows come first, and a view that goes on from the frozen generation starts after them.

A mark that an applied series began earlier may still come from a slot that is never stored. It only lengthens a life.

## Who may record a loss

The old rule looked at the follower as its promotion began. That cannot work, since a read that is under way may be answered later. The check now comes when the replay has ended, and covers any replay that began before the claim.
That includes a cold opening, which loads while it claims. Exempting one whose manifest had not changed would spare a truly damaged database a second replay, but it would be a second rule.

## Other memory that passes between nodes

This was read, and the simulation runs all but the last.

| What | Verdict |
| --- | --- |
| A release's slots and freeze | The same notes and the same replay as in a failover |
| Change marks, loads and hints | They void caches or steer work, and no record rests on them |
| Seeds | A seed of a series whose slot is never stored has no sample, and is logged by its new owner with its labels. An heir may skip some seeds, since it uses their ordinals again. Those series are merely new later. |
| Replicas | They are followers, and are promoted by the same path |
| Lines and spans | Each record is whole |
| Keepers | They have no table. But one could [delete what a repair had listed again](bugs/fenced-keeper-deletes-repaired-files.md) |

## Buckets that are damaged already

`crates/treering/tests/fixtures/damaged-by-0.6.0` has four, each left by the outside test of one bug, on the released binary with a retention of 100 years.

| Fixture | 0.6.0 | Now |
| --- | --- | --- |
| `unknown-series` | 500, and `accept-loss` too | `accept-loss` gives up 1 sample, by count and time, and keeps 3 |
| `false-gap` | 500, and `accept-loss` gives up all 60 | It keeps all 60 |
| `ended-seeds` | 3 of 16, with no error | `fsck` names a command, which brings back all 16 |
| `late-samples` | 17 of 30, with no error | The same, with all 30 |

A gap's table never needed the records before its own, but only some definition of each name. So it now goes on past an unknown series, and from a lost slot to the next owner's log, and leaves out the samples that nothing names.

My first version also went on within the log that had lost a slot, and kept 20 samples of 30 in place of 10. But it kept deltas whose claims had gone with the slot, and two tests of imports then failed.
So the rest of that one log is still given up.

What was not done:

- **Mending hidden samples without a command.** Only a reading of every file of samples finds them, and most databases sleep. `fsck` reads them anyway.
- **Closing a false gap without a command.** A log that was rightly deleted looks like one that was lost.
- **Guessing labels.** An id has a family and a group, which the buckets of one histogram share.
- **Looking in unlisted objects.** The labels of an unknown series may be in a file of a flush that was never committed, or in a slot that landed beyond a seal. A file cannot be read without its entry in a manifest,
  and both are deleted within minutes of the next opening.
