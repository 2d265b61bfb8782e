# A damaged object of other groups stopped an edited group

**Found by.** The outside test of the operator's tools. No release had it.

**How it showed.** A group lost a rule, another object of groups was damaged, and the group recorded nothing more.

**Cause.** Ending a rule reads all groups, and a failure of that stopped the evaluations too.

**Fix.** It only puts off the ending.

**Test.** `a_damaged_object_of_other_groups_stops_no_group_that_has_lost_a_rule`, which failed before.

**Second fix.** An outside test of the latest fixes deleted one tenant's object. No other tenant's removed rule then ended, and its alerts were renewed for as long as the test watched.
Nothing can be added to a damaged object, so an ending now goes by the node's last copy, and waits only for objects that may yet be read.
`a_damaged_object_of_other_groups_keeps_no_removed_rule_going` failed before.

**Cost.** A node that has no copy knows of no heir in that object. If a rule moved there just before the damage, its alerts are resolved, and fire again only if a node with a copy has that group.
