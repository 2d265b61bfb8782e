# A successor was refused after rules were undone

**Found by** an outside test.

**How it showed.** A rule that drops `pod` was taken out, the pod ended, and the rule was put back. The next pod got `collision` for five minutes.

**Cause.** The old pod's marker lay under other labels, so it still held the relabelled series.

**Fix.** Any sample after a change, and so that marker, now [ends its former series](k29-relabelled-series-doubles-sums.md).

**Test.** `relabelled::a_series_follows_the_marker_of_one_that_ended_while_the_rules_were_undone`.

**Cost.** None of its own.
