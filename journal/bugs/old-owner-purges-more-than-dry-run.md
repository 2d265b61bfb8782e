# During an upgrade, an old owner can purge more than the dry run showed

**Found by** the outside test of the fixes to deletions.

**How it showed.** A new node's dry run of `| pod_extracted!="x"` counted 10 lines, and an owner of 0.5.0 purged all 100.

**Cause.** That owner still has [the old matcher](deletion-takes-other-lines-than-its-dry-run.md).

**Still open,** with no test in the project. Such a deletion should be refused until the cluster's version is 4.
