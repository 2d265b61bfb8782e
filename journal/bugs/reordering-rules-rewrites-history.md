# Swapping two rules rewrote their earlier samples

**Found by** the outside test of rules.

**How it showed.** `step = sum(raw) - last` came before `last`. After the two were swapped and the node restarted, 12 of 12 earlier samples of `step` went from 2 to 0.

**Cause.** A rule's place decides what it sees, but a new place began no new version. So earlier times were revised in the new order.

**Fix.** A rule goes on through an edit only if it keeps its place among the rules that stay. Former and present versions of one rule have their own places in the order.

**What was rejected.** New versions only for the rules that read each other. The others' order places the former rules, so it must hold too.

**Test.** `earlier_times_keep_their_groups_earlier_order`.

**Cost.** Moving one rule renews all that it passes. For an hour their series count twice towards the limit, as after any edit.

## That fix hid a rule's input once

**Found by** the outside test of this fix, as `swap-around-a-reader-hides-its-input`. The rules on either side of a running total were swapped, and it began again at 1.

**Cause.** The total kept its index, and so its version. It saw the former input's end, which came earlier, but not the new one's value, which came later. An input that was edited as it passed had always done that.

**Fix.** A rule goes on only if the same rules come before it. An edited rule counts by its metric.

**Test.** `so_does_one_whose_input_passes_it`.
