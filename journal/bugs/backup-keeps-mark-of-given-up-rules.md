# A backup kept the mark of rules that had been given up

**Found by** the outside test of the operator's tools.

**How it showed.** A lost object of rules was given up in the source and in its backup, as the errors advise. The next run succeeded, but its restore failed.

**Cause.** A run never deleted `rules/made/NN`, which says that the object should exist.

**Fix.** It deletes such a mark once the source has none.

**Test.** `copy::target::a_mark_of_rules_that_the_source_has_given_up_is_dropped_and_no_rules_are`.

**Cost.** None.
