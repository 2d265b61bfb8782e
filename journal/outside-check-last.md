# The outside check of 0.5.0

**Problem.** Failover, flow control, the format and the meaning of deletion have all changed, and so has much code since the [last](outside-check-archive.md) [checks](outside-check-followers.md).
Those had also missed two planted faults. This one is by a model that wrote none of the product's code.

## The promises

A name with `.py` is a script in `experiments/outside-check/`, and any other is a scenario of `treering-faults`. `run_all.py` there runs them all, on real processes with `--cores 2`.

| Promise | Judged by |
| --- | --- |
| An acknowledged record survives any crash, and a replaced writer overwrites nothing | Every scenario, and above all `zombie`, `promotions` and `frozen` |
| From its acknowledgment on it shows once on every node, however it is resent. Any other shows at most once, and stays once read | Every scenario; `backlogs.py`, `edge_twins.py` |
| That holds when a fault strikes the promotion itself | `promotions`, `lost_zones.py` |
| It holds on followers and query-only nodes, and when a zone is lost | `lost_zones.py` |
| A record is routed by its own time. The map only moves forward, and epochs do not change | Every scenario, and above all `cutovers` and `late-records` |
| A wrong clock, or one node's flags, deletes and refuses nothing | `late-records`, `long-absence`, `frozen`, `minority`, `lost_zones.py` |
| Records past the retention or max-future are refused explicitly. Of two values the first stays. A passing failure is a 503 | Every scenario |
| A query is complete or fails, and has nothing of another tenant. Look-ups and live tails are exact | Every scenario |
| Caches, summaries, hot selectors and the archive change no answer | `against_model.py`, `hot_selectors.py`, `late_records.py`, `lost_volumes.py` |
| Stale markers, HA pairs, deltas and traces read the same in any order, and distinct inputs stay distinct | The probes, in five runs |
| Recording rules leave out no time, and alerts fire without a break | The probe `rule`; `alerts` |
| From a deletion's reply on, its records are hidden and refused, and no others | `lost_zones.py`, `late_records.py`, `against_model.py`, `shared_prefix.py` |
| A retention, of the cluster or a tenant, takes just what has expired. A longer one brings nothing back | `deletion`, `lost_zones.py`, `longer_retention.py` |
| A restored backup has what was flushed, with its deletions and limits, even if earlier runs were killed | `lost_zones.py`, `late_records.py` |
| A bucket of 0.4.0 opens whole, even after a SIGKILL | `upgrade`, `rolling-upgrade`, and both those scripts with `--old-binary` |
| A tenant within its series limit is refused nothing | `cutovers` |
| With a damaged bucket a query is exact or names the object | `damage`, `loss`, `lost_volumes.py` |
| Memory and retries are bounded, no node exits, and the cluster recovers unaided | Every scenario |
| The times of recovery | `recovery`, `leases`, `cut-links` |

`lost_zones.py` is new. No committed check had zones, query-only nodes, a tenant's retention, or backups amid faults.

## Results on `654aba9e`

31 runs ended, with new seeds and 3.3 hours in all, on an optimized build without LTO. **27 held and 4 failed.** No acknowledged record was found lost or doubled.
`recovery` and `leases` had two cores to themselves. Nine to thirteen other runs shared eight, which were full.

| Seeds | Run | Records acknowledged | Answers | Faults and scalings | Result |
| --- | --- | --- | --- | --- | --- |
| 7201, 7202 | `recovery`, `leases` | 761,688 | 100,761 | 15 | Held. Writes resumed 0.46 to 0.73 s after a kill, pause or cut |
| 7103, 7104, 7106 to 7111, 7114 to 7116 | `promotions` with long logs, `cutovers`, `rolling-upgrade`, `mixed` with split roles and TLS, `alerts`, `zombie`, `late-records`, `frozen`, `deletion`, `exodus`, `elastic` | 532,263 | 345,964 | 141 | Held |
| 7101, 7102, 7105 | `mixed`, `promotions` and `upgrade`, with every probe | 37,024 | 45,032 | 63 | **Failed:** `Stuck`, `UnboundedMemory` |
| 7112 | `damage` | 98,365 | 39,629 | 5 | **Failed,** apparently by the checker's fault |
| 7001, 7005 | `lost_zones.py`, once from `df938de` | Over 11,672 writes of 300 | 18,081 | 54 | Held, with 504 promotions, 56,475 reads on standbys or other writers and 279 on query-only nodes, 107 deletions, and 37 backups, of which 11 were killed |
| 7002, 7004 | `late_records.py`, once from `df938de` | 3,862 writes of one | 13,590 | 32 | Held |
| 7003 | `backlogs.py` | 4,679 writes of 300 | 4,702 | 14 | Held |
| 7006, 7007 | `against_model.py` | About 246,000 lines, and as many spans | 1,600 | | Held |
| 7301 | `hot_selectors.py` | | 10,264 | 12 | Held |
| 7302 to 7307 | The six other scripts | | | | Held |

**The three stalls** look like [the open bug of slow replays](bugs/cold-replays-outlast-overload.md), with a flush every 3 s too. Openings took up to 261 s, and nodes with `--memory 1GiB` reached 1,228, 1,449 and 1,789 MiB.
In `upgrade` one probe got no answer at all. That seed was run again to find the cause, and held as the other runs ended. That does not replace its failure.
Whether this is new is not settled. Side by side on two shared cores, `025adb94` held and a later build stalled. With a core each, both stalled. Each was one run.

**`damage`** reported 1 `Lost`, 21 `Phantom` and 1 `MissingRefusal`, while a log was cut short. Four of those requests were read, all of exemplars. Each reply also refused samples, of other times, as `damaged`,
and the checker took their count for the exemplars'. The "lost" ones had been refused as `too_new`, and the missing refusal is in its reply. The checker has not been mended, nor the history judged again.

**Not checked on this commit:**

- `loss` was stopped unjudged after 12 minutes. It had recorded 75 `Stuck` events, so it would have failed, and their cause is not known. The first was a query that got 503 for a missing file, which the checker does not take for a report of damage. `churn`, `long-absence`, `cut-links` and `minority` did not start, for lack of time.
- A zone that is cut off by the network, `--cross-zone-via-bucket`, and the time of a failover under heavy load.
- Retention by selector, the deletion of a whole tenant, the cluster-wide series limit, and rules in a backup.
- Separate machines, and any real object store.

## Would the checks have noticed?

Each fault was planted in a build of `025adb94`.

| Planted | Check | Caught as |
| --- | --- | --- |
| A promoted table is read before it is unpacked | `backlogs.py` | 21 `Missing`, and none without the plant. Last time's plant had left in the unpacking on the owner's own path, so the check needed no change |
| Counts of spans ignore deletions | `against_model.py` | 5 wrong answers of the 200 after the deletion. It now holds up the purge, and deletes traces of all times |
| A follower's table is read before it is unpacked | `lost_zones.py` | 65 `Missing` |
| A backup leaves out an open database | The same | 9,083 `Missing`, all after the restore |
| A follower does not wait for the owner's position | The same | **Not at first.** 8 `Missing`, once GETs of slots were slowed |
| Readers do not hide deleted records | The same | **Not at first.** 96 `Undeleted`, once purges were held up |
| Readers ignore a tenant's retention | The same | **Not at first.** 63 `Undeleted`, with that and 30 s of slack in place of 60 |
| A successor does not seal the log | `promotions` | 61 `Lost`, 223 `WrongTotal` |
| An owner answers without proof that it has not been replaced | `promotions`, for 2 minutes | **Missed.** So did 20 trials that woke a replaced owner with queries in its sockets, while the map could not be written. Probably the standby's news reached it first. Only the model and the simulation cover this rule |

The lesson of the three late catches: on a quick store, a purge or a follower catches up before anyone asks. A check must hold them back.

## Finds

| Find | Found by | State |
| --- | --- | --- |
| [A former retention went on erasing for 20 s](bugs/former-retention-outlasts-its-change.md) after a longer one was confirmed. It took 13 of 60 acknowledged lines | The first run of `lost_zones.py` | Fixed |
| [Two traces with one prefix spoiled a trace index](bugs/shared-prefix-spoils-trace-index.md), so later deletions were never purged | `fsck`, in one run of it | Fixed |
| A series whose first row was a repeat of another spelling's could store a sample before its own start | `fsck`, in one run of `promotions` | [Fixed](bugs/sample-before-variants-first-time.md) |
| [On starved cores, cold replays take minutes](bugs/cold-replays-outlast-overload.md), and a node passed `--memory` by 14% | `promotions` with a long flush interval, seed 303 | **Open** |
| In a rolling upgrade, seven queries that nodes of 0.4.0 were running got 500 and not 503 | `rolling-upgrade`, seed 106 | **Open.** The reply is the old release's |

**Wrong guesses.** The spoilt index was first thought to fail look-ups, but readers fall back on the segments. The slow replays were first taken for a deadlock that only a restart had cured.
