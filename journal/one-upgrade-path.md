# Every earlier release upgrades at one point

**Problem.** [Releases up to 0.4.0](upgrade-at-one-point.md) were shut out by the first new node, but 0.5.0 served beside its successor until the coordinator raised the cluster's version.
Comparing the two releases' code, and testing them together, gave a bug for almost every change between them: an old owner [purged other records](bugs/old-owner-purges-more-than-dry-run.md) than a dry run showed,
[lacked an alias](bugs/keyed-resend-doubles-in-rolling-upgrade.md) of a line, or [raised the version as it left](bugs/short-pause-ends-rolling-upgrade.md). Each got a refusal or a wait of its own, and one had no cure.
The fixes that were due next changed messages, manifests and the policy, and each would have needed the same care.

**Decision.** Cluster version 5 is entered only through the upgrade at one point, from any release. A running node's map always has its version, so no code asks which one that is.

## Options

| Option | Verdict |
| --- | --- |
| Roll, and gate each change by the version | What was there. Only a release that has both behaviours can roll, and the old node's bugs stay until it leaves |
| Roll, but give old nodes no databases | An old coordinator decides that, and an old gateway still chooses identities |
| **One point** | Writes pause for 5 to 8 s, and one node has all the load until others are replaced |

## What shuts out 0.5.0 and version 4

| Object | How | Why so |
| --- | --- | --- |
| The map | Its frame has number 5 | A higher cluster version in the old frame would stop old nodes too, but there must be a state between, in which the start of version 5 is not known yet |
| Manifests | Number 5, written over each open one | An old standby claims with no word from the map. The layout is the same |
| Logs | Sealed, as before | |
| Backups of the map | Named `map-5-…` | An old coordinator deletes those that sort before its own |
| A start on an old map that was put back | A folder of epoch 4294967295 | 0.5.0 ignores the earlier marker, since that is no database's name |
| Calls | A header with the version | Both releases send "0.5.0" as theirs, so the old header could not tell. A new name for the HTTP upgrade would need no code, but proxies list that name |
| The policy | Nothing | Its objects are immutable, and only the map puts one in force |
| Rules | Objects that a new node has written have format 5 | An old node would drop new fields |

**Left open.** An old node changes rules without asking the map, so it can still store a group in an object that no new node has written. The new nodes follow that change as if it had come before the upgrade, so nothing is lost.
Stopping it would take all 32 objects and their marks in every upgraded bucket, rules or not, and [version 6 does that](bugs/old-node-changes-rules.md). An old node can also renew the alerts that were firing until it is stopped, which no later release can prevent.

The wait of 2.65 s is now only for releases up to 0.4.0, since later queriers confirm their map for each query.

## When version 5 starts

A second past the newest stored record, as for format 3, and never before the version that it follows. Version 4 started at the horizon, which can be later.

**Two things that the first form would have got wrong,** found by reading it against the newer buckets:

- It read only the manifests of databases that were awake, as the others belonged to ended epochs. In a backup all are dormant, and can hold records that are dated ahead of the map. The model has that safeguard now, with 84,449 states.
- Taking the leases off the map touched every epoch, which takes it out of the archive. 0.4.0 had none.

## Is raising the version worth keeping?

No. It was 60 lines and a minute's wait in the coordinator, and its worst bug came from an *old* coordinator raising the version. A later release that wants to roll can bring its own, since it is the one that knows what to wait for.
This one keeps only what that needs: it reads a map with newer members and unknown fields, reports its version, and refuses a raised map.

## Measured

`tests/upgrades.py`, on unoptimised builds and three cores of a busy machine, with 20 to 200 ms of store latency, once each. Every record was sent through two nodes, and again at the end.
In the last trial one of three old nodes is paused, and one new node starts. The pause is the longest time in which no node acknowledged a write.

| From | Killed under load | Its backup | Replaced under load | Pause |
| --- | --- | --- | --- | --- |
| c2538e2 | 302 records, each once | It makes none | 406 | 8.2 s |
| df938de | 216 | It makes none | 354 | 5.2 s |
| 1a51bcd1 | 283 | 520 | 440 | 4.8 s |
| a3b33d0d | 277 | [One delta twice](bugs/restored-delta-lacks-its-claim.md), with no part of the upgrade in it | 426 | 4.7 s |

A second run, with the other changes of version 5, passed every trial, and one in which the old nodes are stopped in turn. Its pauses were 5.5, 5.1, 4.9 and 4.8 s.
The outside checker found every promise kept in one run each of `upgrade`, with all probes, and `rolling-upgrade`, from a3b33d0d. Writes paused for 6.7 s in the second.

In simulation, with the first new node killed at a random step, the longest wait was 8.8 s from versions 3 and 4, and 10.9 s from 0.4.0.

## What went

The refusal of policies that 0.5.0 would misread, the 503 for a key whose alias it lacked, the version that members reported to a leaving coordinator, the 503 just after a raise, equal shares of rate limits, and the quota report of 0.5.0.
[A backup's manifests](bugs/manifest-from-backup-loses-records-silently.md) and [old trace indexes](bugs/accepted-index-loss-fails-fsck.md) each have one rule in place of two signs.
