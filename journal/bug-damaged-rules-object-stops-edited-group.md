# A damaged object of other groups stopped an edited group

**Found by.** The outside test of the operator's tools. No release had it.

**How it showed.** A group lost a rule, another object of groups was damaged, and the group recorded nothing more.

**Cause.** Ending a rule reads all groups, and a failure of that stopped the evaluations too.

**Fix.** It only puts off the ending.

**Test.** `a_damaged_object_of_other_groups_stops_no_group_that_has_lost_a_rule`, which failed before.

**Cost.** The removed rule does not end until the object is mended, since that may hold its heir.
