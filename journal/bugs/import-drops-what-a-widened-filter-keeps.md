# An import left out the samples that a widened filter keeps

**Found by** an outside test of the manual's move to another region.

**How it showed.** A tenant kept `env="prod"` and then dropped that label. After the move, the filter was widened to `prod|stage`. The import copied 0 of 10 samples, said that relabelling drops them, and exited with 0.

**Cause.** Only filters that equal one of the source's are skipped. The edited one ran on labels that no longer had `env`, and its verdict was taken for a drop.

**Fix.** The import finds the filter that drops a series. If that one, or a further rule before it, reads a label that the source's rules may have changed ahead of their turn, the import names the series and fails. With the source's filters back in place, it copies them. The label is gone, so [nothing can tell](../imports-after-a-move.md) what the edited filter would have said.

**Test.** `drops::tests::a_drop_is_certain_unless_it_rests_on_a_label_that_the_source_has_changed`, and the outside test's script.

**Cost.** A binary search of the rules for each dropped series of a source that relabels, which was not measured. An import also fails where such a filter would really have dropped the series.
