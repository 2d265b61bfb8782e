# During an upgrade, an old owner can purge more than the dry run showed

**Found by** the outside test of the fixes to deletions.

**How it showed.** A new node's dry run of `| pod_extracted!="x"` counted 10 lines, and an owner of 0.5.0 purged all 100.

**Cause.** That owner still has [the old matcher](deletion-takes-other-lines-than-its-dry-run.md).

**Fix.** Every change of the policy passes one check, whether it adds a deletion, a drop rule or a retention. Below cluster version 4 it gets 503 if a node of 0.5.0 would read it otherwise.
A comparison of the two releases' code gave these differences:

| 0.5.0 | Now |
| --- | --- |
| It takes a name that ends in `_extracted` for empty, in deletions and `drop_lines` | Refused |
| It tries selectors of series on the claims of deltas, which "all but some" matches | Refused, if the selector matches a typical claim |
| It cuts a recorded sample from its revisions, if a deletion starts or ends in the second after it, and it misses samples whose labels were lost | Not refused. No selector shows either, so every deletion of series would have to wait. Such a purge does what it did before the upgrade |

The check goes by the version and not by the members, since a paused old node can return and own the database.

**Test.** `what_an_old_node_would_erase_otherwise_is_stored_only_once_none_can_return` failed before.

**Cost.** Such requests wait until [a minute after](short-pause-ends-rolling-upgrade.md) the last old node. An old node that is itself asked for the deletion still takes it.

**Since [one upgrade path](../one-upgrade-path.md),** no node of 0.5.0 serves beside a newer one. So every case here is gone, and with them the fix and its tests.
