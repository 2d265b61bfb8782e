# An outside check of cluster version 5

A tester who wrote none of the code recorded what clients sent and got back, on real processes, and judged that against the promises. It aimed at four changes since a3b33d0d: the takeover on positive evidence, the upgrade at one point,
relabelling by record time, and the disk cache's ring.

**No run lost an acknowledged record, and none showed one twice, apart from the documented resends after 0.2.1.** Four kinds of sample were refused as collisions although they collided with nothing. The likeliest is fixed.

These were development builds, and several clusters shared three cores of a busy machine, with a store at 20 to 200 ms. So the loads were small, and the recovery times were not judged. Each run was made once.

## The promises

| Part | Promise |
| --- | --- |
| [Takeover](../docs/guarantees.md) | An acknowledged record survives, and is read once on every node. A sound cluster recovers unaided, also at a store that answers 429 |
| [Damage](../docs/repair.md) | One lost manifest has no effect. With both rolled back, a query is exact or names the object, and restoring it restores every answer. A woken writer whose seals and mark are lost acknowledges nothing that queries lack |
| [Upgrade](../docs/upgrading.md) | Every earlier bucket and backup opens whole, with its limits, deletions and rules. Old nodes then take nothing. A resend across it counts once, except from 0.2.1 |
| [Relabelling](../docs/tenants.md#dropping-and-relabelling) | A retry across a change of rules counts once. A series may follow another after a stale marker or five minutes. Nothing that was refused is returned. A tenant within its series limit is refused nothing |
| [Disk cache](../docs/configuration.md#the-disk-cache) | It may be lost, damaged or full, and only speed suffers. It is emptied after a deletion |

## Runs

The builds were A, from just before 3a5db8f7; B, 3a5db8f7; C, 0eedb520; and D, with the fix below. A and B lack d3b5f4fe, whose false refusal of a manifest no run here met.

### Senders that no rule makes collide

Ten senders wrote late and current samples, an HA pair, pods that replace each other, OTLP deltas, and lines in twelve styles of level. A tenth of the requests timed out early and went to another node, and each was sent again at the end.
Every acknowledged record had to be read once, during the run and from each node afterwards, and none could be refused. `fsck` was clean at the end of each run.

"Mixed" draws from kills, SIGTERM, pauses, cut links, cutovers, the death of all nodes, and late, lost or failed writes of manifests, marks, slots and the map. "Rules" means that two operators loaded random relabelling meanwhile.
In a "rough" upgrade one old node is paused, the first new node is killed three times as it starts, and the old node then wakes and gets requests.

| Seed | Build | What happened | Faults | Records | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | A | Mixed, rules | 12 | 1,525 | Held |
| 2 | B | Rough upgrade from a3b33d0d; mixed, rules | 5 | 2,548 | Held |
| 3 | B | Store faults with kills in quick succession | 16 | 1,793 | Held |
| 4 | B | Rough upgrade from 1a51bcd1; mixed, rules | 6 | 1,566 | Held |
| 5 | B | Rough upgrade from df938de; mixed | 6 | 2,119 | Held |
| 6 | B | Manifests rolled back as a node fails | 2 | 4,138 | Held, and no query failed |
| 7 | B | The same | 3 | 2,628 | Exact or named, and restoring gave every answer back. The script failed it for 26 late requests that were refused as `damaged`, which the manual says |
| 8 | B | A paused writer's seals and mark deleted | 6, of which 5 found seals | 2,056 | Held |
| 9 | B | Rough upgrade from c2538e2; mixed | 5 | 1,910 | **54 resent deltas counted twice,** [as documented](../docs/upgrading.md#resends-after-021). Samples and lines held |
| 10 | C | Kills, pauses and cutovers, with true collisions too | 15 | 4,446 | Held |
| 11 | C | Rough upgrade from a3b33d0d at a store that takes one write of an object a second; kills, rules | 10, and 626 replies of 429 | 2,097 | Held |
| 12 | C | One of each database's two manifests deleted or rolled back as a node fails | 5 | 4,917 | Held, with no refusal |
| 13 | C | Four nodes; mixed, damaged caches, rules | 32 | 2,153 | Held |
| 14 | C | Upgrade after a3b33d0d was killed; kills, lost seals, rules | 6 | 1,879 | Held |
| 15 | D | As 10, with rules | 12 | 1,581 | Nothing lost or doubled, but **12 requests had false collisions** |

In runs 10 and 15, four stored series each had three live sources. All 247 acknowledged samples were shown, none of the 475 refused ones was, and no resend got another reply than its first.
The stored series changed its source 8 times in run 10, of which 4 came at one takeover. That is the [known switch](bugs/refused-source-takes-series-at-cutover.md).

### Other runs

| Run | Build | Size | Verdict |
| --- | --- | --- | --- |
| A recorder of all signals, tails and rules: upgrade from a3b33d0d, mixed faults, a lost file | A | 37,031 records, 20 faults, 4,325 answers | Held |
| `treering-faults`, `promotions`, seed 5711 | C | 10,743 records, 8 faults | Held |
| `zombie`, seed 5711 | C | 13,934 records, 2 faults | Held |
| `damage`, seed 5712 | C | 13,228 records, 4 objects | Held |
| `frozen`, seed 5712 | C | 12,873 records, 10 faults | Held |
| `rolling-upgrade` from a3b33d0d, seed 5713 | C | 27,905 records, 16 faults | Held. Writes paused for 6.4 s |
| `mixed`, seed 5714 | D | 12,208 records, 14 faults | Held |
| `upgrade` from 1a51bcd1 with split roles, seed 5715 | D | 10,587 records, 10 faults | Held |
| Both manifests rolled back just after a write of the map, and the owner killed | B | 10 clusters | No answer lacked a line |
| a3b33d0d's limits, relabelling, seven deletions and three rules, across a kill and an upgrade | B | | Equal answers, also after a resend. The recorded series had no gap, and the alert kept its start |
| Backups of that bucket by both releases, before and after the upgrade | B | 4 restores | Equal answers. The new `fsck` and `backup` left the old bucket readable by the old release |
| Whether those deletions finish | B, C | | Inconclusive on B, where the run ended after 175 s with none finished. On C all finished within 160 s, as they did with no upgrade |
| 800 relabelled series under a limit of 1,000, across the upgrade | B | Both kinds of limit | None refused, and 800 counted |
| Sources that follow each other over hours of record time, with restarts and resends | B | 34,397 samples, 18 restarts | Held |
| The same with a third seed, in which sources come back | C, D | 16,832 samples, 5 restarts | **One false collision,** the same on both |
| A real Prometheus 2.42, with a dropped label that changes | C, D, a3b33d0d | 55 scrapes | **Gaps on C,** and none on D |
| The ring: 96 MB of random bytes, as lines, through 64 MiB; flipped, cut, zeroed, deleted, unusable, restarted, scrubbed | B | 332 answers | All right, and the node stayed up |
| A full cache volume | B | 60 s | The node stayed up |

## Found

**A series missed a scrape whenever its dropped label changed.** It was absent at 7 of 7 changes, which would reset an alert's `for`, and a3b33d0d had no gap. [It is fixed](bugs/dropped-label-merges-counters.md) where the sample and the marker share a request.
The earlier tests gave the two different times, which Prometheus does not.

These are not fixed. The refusals are explicit, and a3b33d0d has no such refusal.

| Case | Effect | Cause |
| --- | --- | --- |
| A target is replaced, and the label that tells them apart is dropped | The series was absent for 1, 1 and 2 scrapes at three replacements. On a3b33d0d it was 1, 0 and 1 | Prometheus sends a vanished target's marker about two scrapes late, and the successor is refused until then |
| A pod is replaced while a change of rules is in force, and that change is undone | The new pod is refused until five minutes after the old one's last sample under the restored labels | The marker was stored under the other labels. Run 15 met it, and four requests to one node show it |
| A source comes back after others, just after a restart, and its sender is behind | One sample of 16,832 was refused | By reading: the table has only a bound for the last source's end, and lets only a source that began later pass it |
| `--cache-dir` is deleted under a running node | The ring holds nothing until a restart. Answers stay right | The folder is not made again |

## Not tried

Real GCS, R2, Azure or MinIO; release builds, heavy load and the recovery times; backups of 0.5.0; imports beside relabelling; `--relabel-older`; native histograms and exemplars across a change of rules;
a Prometheus with several shards; a stuck cache disk; and filters on `detected_level` across the upgrade, since lines were only counted. Clocks were wrong only in the recorder's and `treering-faults`' runs.
