# A missing object of groups deleted its rules, unnoticed

**Found by.** The outside test of the operator's tools. Release 0.3.0 has it too.

**How it showed.** `rules/groups/NN` was deleted. Its firing alert was resolved, its group left the API, nothing was logged, and `fsck` found no problem.

**Cause.** An absent object was taken for one that had never been needed. Nothing said which had been made.

**Fix.** `rules/made/NN` is written after the object's first write, and by any node that lists the object without it, as after an upgrade. An object that is absent beside its mark
is treated like a damaged one: nodes keep their copy, no change replaces it, and the APIs, the log and `fsck` name it.

**Test.** `a_lost_object_of_groups_is_named_and_resolves_nothing`, which failed before, and `damage::fsck_names_a_damaged_object_of_rules_or_of_spellings` on a real node.

**Cost.** Up to 32 small objects, two GETs and a PUT when an object is first made, and up to 64 GETs in `fsck`. To give up an object, its mark must be deleted too. The loss of both still goes unnoticed.

**What did not work.** Dropped on paper: failing whenever a node has known a version. A new node and `fsck` would see nothing, and only a restart of all nodes could give an object up.
