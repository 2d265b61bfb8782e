# An older copy of the rules backfilled a group that had been renamed

**Found by** the outside test of the operator's tools.

**How it showed.** After a lost object was put back from a backup, a series that had read `2 2 2` read `1 2 1 2`.

**Cause.** [An older copy is noticed](older-rules-object-rewrites-recorded-history.md) by a newer checkpoint, and a group with no rules left stored none.

**Fix.** It stores them, and a group that returns after such a one begins at the present.

**Test.** `so_does_one_of_a_group_that_has_been_deleted_or_renamed` failed before.

**Cost.** A deleted group stores a checkpoint at each of its times for an hour more.

**Hours later.** Checkpoints were sought only as far back as times are backfilled. Past that, the group looked like one whose nodes were all down, and was backfilled for 65 minutes.
An evaluator that finds none there now reads the newest of any age. `even_if_that_was_hours_ago` failed before.
That is one more query for each group after a stop of hours. If it fails or takes over 10 s, the group is backfilled as before, so that a damaged old epoch stops no rule.
