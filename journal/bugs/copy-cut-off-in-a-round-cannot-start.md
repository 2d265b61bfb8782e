# No node started on a copy whose round had stopped

**Found by** an outside test that lost a region during the round after a cutover.

**How it showed.** Each node exited, saying that the map was older than the databases. The message advised emptying the prefix, which was the only copy, and its other cure changed nothing.

**Cause.** A round adds files before the map that names their epoch. Only `fsck` and `restore` allowed for that. Nodes also ignored a half-written set of rules, and manifests that were newer than the map.

**Fix.** A round marks folders in which it leaves files without a manifest, and the first node [ends whatever was committed](../rounds-of-a-copy.md). In a copy that 0.6.0 left half made, that node marks and deletes the loose files, writes the pending rules, and enters the new manifests in the map.
A prefix whose first round has not ended has no copy yet, and a node now says so.

**Test.** `sim::stopped_rounds::nodes_start_on_a_copy_that_0_6_0_left_half_made` failed before with that message. The test of every request, beside it, also goes on into an epoch with the loose files' number, and restarts.

**Cost.** The first node on a copy lists its folders once more.
