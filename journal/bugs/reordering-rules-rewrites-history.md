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

## And it slowed the revision of rules that read each other

**Found by** the same test, as `reordering-stalls-revision-of-running-total`. Six minutes after a late batch, 22 of 32 samples were still wrong.

**Cause.** Only one of the two rules got a new version. Its former version then counted as part of no ring, so each round mended one time. Any edit of one such rule did the same.

**Fix.** A rule's inputs include the versions that ended during its own.

**Test.** `two_rules_that_read_each_other_are_revised_in_time_after_an_edit_of_one`.

## And it reset a total that read a namesake

**Found by** the same test, as `reordering-resets-total-of-namesakes`.

**Cause.** A former version's end was hidden only if every rule of that metric came later than the reader.

**Fix.** It goes by the rules with the same fixed labels, if there are any.

**Test.** `and_one_that_reads_an_earlier_namesake_while_a_third_rule_moves`.

## Many reorderings starved running totals

**Found by** the same test, as `reorderings-starve-running-totals`. After eight moves, wrong samples were still growing 180 s after a late batch.

| Cause | Fix |
| --- | --- |
| Each former version was checked at every time up to the present, one query after another | Past its end, a version takes many times in a query, beside other such versions |
| Before each revision, a rule asked in turn whether each later version was hidden from it | It asks at once |
| The ring's own revisions made its earlier times stale, and it went back to them before it had reached the present | It finishes its sweep first, and takes a stale stretch from its start |

**Test.** `so_are_they_after_many_reorderings` failed before. Of its 50 samples, the first fix mended 6 and the second 24. The script was not kept, so it was not run again.

**Attempts that failed.** Two earlier tests passed without any fix, since their reads took no time. Finishing the sweep, without taking stretches whole, made an older stretch wait behind a sweep that was in vain, and failed the test of one edit.

**Cost.** A running total's old times are revised sooner, so a sender that is always minutes late costs it more queries. That was not measured.
