# A pause of the last old node ends a rolling upgrade

**Found by** the outside test of the fixes to deletions.

**How it showed.** The last node of 0.5.0 was paused for 6 s. It then failed `/ready`, and held queries until their time-out. Nothing was lost.

**Cause.** The cluster's version rises as soon as no member is older, and a paused node soon stops being a member.

**Fix.** The version rises once the coordinator has stored maps for a minute with no older member. Time counts only between stored maps, so an outage of the store does not use it up.
A new coordinator starts the minute again, since the last may just have dropped an old node. A map with no members, such as a backup's, needs no wait.

**Also weighed.** Waiting only for nodes that left without saying so. An old coordinator keeps no such record, and drops a new field of the map.

**Tests.** Both tests in `planner/tests/decisions/versions.rs` failed before, and so did the rolling upgrade of `tests/upgrades.py`, which pauses each old node.

**Cost.** New behaviour starts a minute later. The last old node is still locked out if it is away for longer, since nothing tells it from one that was killed. It then has to be replaced, as it was about to be.

## The last old node was the coordinator

The outside test of this fix saw no wait when that node was stopped with SIGTERM. 0.5.0 raises the version itself, in the map that takes it off the list.

**Fix.** While the map shows an older coordinator as leaving, members report its version as their highest. The next coordinator hears their real one, and waits its minute.

**Test.** `a_coordinator_of_0_5_0_that_is_leaving_hears_of_no_higher_version` failed before. On real nodes, 0.5.0 now starts again after such a stop, and the version rises once it has left for good.

**Cost.** For those seconds, `treering status` shows the old version for every node.

**Also weighed.** Having a new node take the office from an old one. That needs a new node with the coordinator's role, and one with a bad link would disturb the cluster.

**Since [one upgrade path](../one-upgrade-path.md),** no node of 0.5.0 serves beside a newer one. So every case here is gone, and with them the fix and its tests.
