# The upgrade to format 3 happens at one point

**Problem.** Nine known issues came only with upgrades, and one of them lost lines. Four fixes had been undone, because a resend that spanned an upgrade
would have counted twice. About 800 lines served nodes of 0.3.0, and made each woken database wait 2.65 s. The cause was the same for all: the map did not say which
nodes were old, so two versions served together and gave one record two identities.

**Decision.** 0.5.0 never serves beside an older version. Records dated before one stored time keep the old identity. The map gets named fields and a cluster version, so that the next upgrade can roll.

## Who gives way

| Option | Why not, or why |
| --- | --- |
| New nodes wait until the old ones have gone | The manual of 0.4.0 says to wait for each replacement's `/ready`, and Kubernetes does. That roll would never end. |
| New nodes wait until they are half of the cluster | The same, and the map of 0.4.0 has no place to count them in |
| **The first new node takes everything** | The documented roll works. For a while one node has all the load, so a large cluster should replace all nodes at once. |

A node that lacks a role would stop a cluster that it cannot replace, so only that one waits.

## What stops an old node

Rewriting the map stops queries of 0.4.0 at once, since each confirms the map. It does not stop a writer, which may use its copy for 60 s, or for ever if its clock was frozen.

| Step | Without it |
| --- | --- |
| The map is rewritten, with no members | Old coordinators go on |
| Each open manifest is stored again as `TRMANI` 3 | An old node with a grant in hand claims a database, and starts a log that nobody has sealed |
| Each log that they list is sealed | Old writers store records past the switch. The simulation shows it. |
| 2.65 s pass, beside those two steps | A querier of 0.3.0 trusts its map for 2.5 s |
| `db/9999999999-upgraded/` is made | An old node starts on an old map that was put back |
| Backups are named `map-3-…` | A revived old coordinator writes a backup that sorts last, and deletes the new ones |
| Calls need a header that old nodes lack | An old gateway sends parts, with old identities, to a new writer at the same address |

The takeovers would have sealed those logs anyway, so no record was at risk. But they come later, and the switch must be known before the first write.

The marker uses a check that 0.3.0 and 0.4.0 have: a folder of an epoch that the map lacks stops the start, with the advice to copy the last backup over the map. That advice is right here too.
A *running* old node makes no such check. On real nodes, 0.4.0 took an old backup, elected itself and passed `/ready`. It could open no database, and acknowledged nothing.
Two ways to stop that too were weighed. A decoy backup in the old format would break the documented cure. A map with another secret ends old nodes for good, but one that was paused misses it.

**Left open.** Such a revived cluster can still open a new epoch, if it is scaled, and would take records from 11 minutes on. The new version then refuses to start, and names the map.
No way was found for a later release to prevent that. Once the old map is back, the old node reads nothing else that a new one has written, until it opens a database.
To block it there, a manifest would have to exist beforehand for every range of every epoch that it might open.

## When identities switch

| Option | The fixes start |
| --- | --- |
| The horizon of the last old map | 2 minutes after the upgrade, or 10 with a fast sender. A restored backup's horizon is too low, and must be lifted by 11. |
| **One second past the newest stored record** | Before the first new write. In 40 simulated upgrades it was at most 1.3 s past the newest acknowledged record. |

The horizon was the first plan. Once the manifests are closed and the logs sealed, their files' times and each log's last footer give the exact bound, for one more read of each log.

**A wrong guess.** The simulation passed, and real nodes put the switch 12 minutes ahead. Files of living series' labels cover all times, which the toy engine's do not, and that was taken for damage.

The model has two upgrading nodes, a paused old one, and an operator who puts the old map back at any step: 37,460 states, and eight safeguards that are each shown to be needed.
Two of them guard against a second upgrade with a later switch. A node looks for a new backup *after* it has read an old map, and reads the map again after it has written that backup.

## Measured

Three old nodes took all signals with resends, at 20 to 200 ms of store latency, on a busy machine. One was paused, and one new node started. The paused one was then resumed, another was restarted, and the old map and its backup were each put back.

| From | Writes paused | Acknowledged, and read | Acknowledged by old nodes afterwards |
| --- | --- | --- | --- |
| 0.4.0 | 7.5 s | 15,160 | 0 |
| 0.3.0 | 7.0 s | 14,380 | 0 |

With the switch mended, a second run from 0.4.0 paused for 5.8 s, and the switch lay 1.6 s before the upgrade's end. The outside checker found every promise kept when all nodes of 0.2.1, 0.3.0 or 0.4.0 were killed under load,
and in a rolling upgrade from 0.4.0, where writes paused for 9.7 s. An old node takes about 25 s to stop after the upgrade, since it waits to hand over its databases.

That check also caught a later change that had added a field to a struct which files of spans store by position. No old file of spans could be read. The fixtures fail on that too.

In simulation, with the first new node killed at a random step and started again, the longest wait of 40 seeds was 12.3 s.

## What went with the old versions

Read leases, the grant wait, exclusive grants and their model. Reads have rested on the bucket's confirmation since 0.4.0. A failover just after a peer became ready took 4.4 s, and now takes 2.5.
Split halves no longer add the wait to their second election. The first `/ready` had used the grant wait as its sign that databases were open, and now waits for the next generation of the map.

The leases that each node remembers stayed, although their comment named 0.3.0: a restored map can lack the last ended ones too.

## Trace indexes of 0.3.0

An index that it gave up already gets a tombstone, once, from the next owner. That went wrong only while an old owner could follow a new one.

An index that it let expire left no mark, and its traces were not found after the retention was raised. All those spans were below the floor. So the map keeps the floor of the upgrade, and once the
floor falls below that, the segments that reach there get the tombstone. It costs nothing until then. A retention that was raised before the upgrade still takes `fsck` and `accept-loss`.

Building every index again was weighed, and not built. It would wake every database and read its trace ids, for all users, since a bucket does not show whether 0.3.0 ever wrote it.

Both signs have since given way to [distrusting all such indexes](bugs/accepted-index-loss-fails-fsck.md#all-old-indexes-are-distrusted), and [all releases now upgrade this way](one-upgrade-path.md).
