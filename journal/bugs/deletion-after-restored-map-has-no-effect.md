# After a restore of the map, a deletion had no effect

**Found by** reading the code, and shown by an outside test.

**How it showed.** A deletion got 503 because the backup map could not be written. The map was then lost and restored. A second deletion, through a new node, got 204 and read `processed`, and every node went on showing its lines.

**Cause.** The backup named the policy from before the first deletion, so the second got the same version. Nodes compared only versions, and kept the policy that they had.

**Fix.** A node keeps its copy only while the map names that very object, or is older than the map that did. Versions leap with the generation at a restore, so the fences and caches that compare bare versions stay right. Former policies are now kept by count, and not by their distance in versions.

**Test.** `all_nodes_follow_one_policy_after_a_restore_has_undone_a_change`, in the simulation.

**Cost.** None. A deletion that got 503 can still be undone by a restore, except for what was purged by then.
