# A rule saw what a later rule of its group gave at the same time

**Found by.** The outside test of rules and alerts.

**How it showed.** `version != last:version`, followed by the rule that records `last:version`, sent 41 of 60 alerts.

**Cause.** Alerts and recording rules run apart, and past times are evaluated again. Nothing hid the samples of later rules. Revisions of recording rules had the same fault.

**Fix.** A selector that may find such samples gets a matcher for each later rule, which names its recorder or alert and the time. The reader hides those samples as it hides deleted ones.
The matcher is a `!=` on a label that no series has, so nodes of 0.5.0 let it pass. The catalog keeps the order of the rules that a group has lost.

A rule's own samples are hidden too. So rules that read their own output are now revised, in order from the first time that changes. They first check that the samples are really hidden, since
a counter that is read through a node of 0.5.0 would otherwise build on its last result.

**What did not work.** Shifting the selector by a millisecond changes a range's edges, and also hides an earlier rule of the same metric. It was dropped on paper.
One order for all present and former rules hid the stale markers of a former rule from a reader that came after its replacement. The random test of revisions found that with seed 4. Rules are now compared only with those that held beside them.

**Test.** `a_rule_sees_nothing_that_a_later_one_gives_at_the_same_time` and `a_late_record_revises_rules_that_read_themselves` failed before.

**Cost.** Such a rule takes one query for each past time. That was not measured. An edit that only reorders rules begins no version, so the last 65 minutes may be revised in the new order.
