# After the upgrade, an old node could still change rules

**Found by** a review of the code.

**How it showed.** A node of the earlier release that was left running took a change of rules, under the rights of its release, and the new nodes followed it.

**Cause.** That path never asks the map. 0.6.0 is stopped only by an object in a format that it does not know, and objects that no new node had written were in its own, or absent.

**Fix.** Objects of rules have format 6, with the layout of 5. In an upgraded bucket, each querier stores those of the 32 that are older or absent, right after it has first read them. An old node's conditional write then fails, and it refuses what it reads.
Making this a step of the map's upgrade was weighed. That runs below the crate of rules, on nodes of any role, and a damaged object of rules would hold up all writes. So an old node can still make a change until the first new querier has started, which counts as made before the upgrade.

**Test.** `catalog::tests::an_upgraded_bucket_is_left_no_object_that_an_earlier_release_could_write`. On real nodes, once: a running 0.6.0 stored 8 of 8 groups after the upgrade without the fix, and none with it.

**Cost.** An upgraded bucket gets 32 objects and their marks, once, even with no rules. A new bucket gets none.
