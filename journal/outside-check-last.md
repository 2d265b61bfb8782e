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
| A series whose first row was a repeat of another spelling's could store a sample before its own start | `fsck`, in one run of `promotions` | See below |
| [On starved cores, cold replays take minutes](bugs/cold-replays-outlast-overload.md), and a node passed `--memory` by 14% | `promotions` with a long flush interval, seed 303 | **Open** |
| In a rolling upgrade, seven queries that nodes of 0.4.0 were running got 500 and not 503 | `rolling-upgrade`, seed 106 | **Open.** The reply is the old release's |

**Wrong guesses.** The spoilt index was first thought to fail look-ups, but readers fall back on the segments. The slow replays were first taken for a deadlock that only a restart had cured.
