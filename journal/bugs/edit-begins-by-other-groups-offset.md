# An edit was taken for a move, and left a gap

**Found by** the outside test of rules.

**How it showed.** Two groups recorded one metric with different labels, and one had a `query_offset` of 20 s. It got an expression that the other had just lost, and had a gap of 22 s for good.

**Cause.** An equal expression anywhere outranked the rule of the same group and labels. So the new version began by the other group's offset.

**Fix.** Only a rule with both the same expression and the same labels outranks that one.

**Test.** `an_edit_begins_by_its_own_offset_though_another_group_had_its_expression`.

**Cost.** None.
