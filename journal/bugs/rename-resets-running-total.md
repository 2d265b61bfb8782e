# A rename reset running totals that shared a metric

**Found by** the outside test of the fixes of rules.

**How it showed.** Two rules recorded one metric with different labels, and each read its own series. After a rename or a new interval, totals fell back to 1 in about half of the groups.

**Cause.** Each new rule ended the other's former series, since a value at the same time shows rather than an end. But a rule reads before its own value is there.

**Fix.** A rule leaves such a series to a likelier successor.

**Test.** `running_totals_of_one_metric_count_on_through_a_rename`.

**Cost.** None.
