# Swapping two rules rewrote their earlier samples

**Found by** the outside test of rules.

**How it showed.** `step = sum(raw) - last` came before `last`. After the two were swapped and the node restarted, 12 of 12 earlier samples of `step` went from 2 to 0.

**Cause.** A rule's place decides what it sees, but a new place began no new version. So earlier times were revised in the new order.

**Fix.** A rule goes on through an edit only if it keeps its place among the rules that stay. Former and present versions of one rule have their own places in the order.

**What was rejected.** New versions only for the rules that read each other. The others' order places the former rules, so it must hold too.

**Test.** `earlier_times_keep_their_groups_earlier_order`.

**Cost.** Moving one rule renews all that it passes. For an hour their series count twice towards the limit, as after any edit.
