# Restoring an older manifest brought deleted records back

**Found by** the outside test of repairs.

**How it showed.** A database lost both manifests after three deletions were `processed`. With a backup's objects and `accept-loss`, all the deleted lines, samples and spans were served again. `fsck` said so, and no command cured it.

**Cause.** The map records how far each database is purged, and `replace_manifest` listed older files without taking that back.

**Fix.** Before it replaces a manifest, `accept-loss` gives all standing deletions a new version (`Node::erase_again`). They read `received` again, and that epoch's databases are purged anew, also of what tenants' retentions have taken. Nodes of 0.5.0 understand this, as it is an ordinary change of the policy.

**Test.** `files_from_before_a_deletion_are_purged_again_once_a_repair_lists_them`, in the simulation.

**Cost.** That repair takes about 4 s longer in a cluster with deletions or tenants' retentions, and the epoch's files are searched once more.

**Rejected.** A request that lowers one database's entry in the map, because a coordinator of 0.5.0 would not know it. Hiding alone would have left the records in the bucket.
