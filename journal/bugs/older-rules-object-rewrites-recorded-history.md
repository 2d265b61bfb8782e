# An older copy of the rules rewrote recorded history

**Found by.** The outside test of the operator's tools.

**How it showed.** A lost `rules/groups/NN` was restored from a backup made before an edit. The old rule's values then replaced those recorded since the edit.

**Cause.** The old version's span had no end in that copy, so it was backfilled.

**Fix.** A group's time of change now always rises. An evaluator whose checkpoint has a later one than the catalog stores the group anew, to begin after the checkpoint.

**Test.** `an_older_copy_of_a_group_applies_only_from_its_return` failed before.

**Cost.** A node that takes over a group before it has learned of its last edit makes two PUTs that change nothing.
