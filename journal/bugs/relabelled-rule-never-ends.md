# A rule that went as its interval changed never ended

**Found by.** The outside test of the operator's tools. No release had it.

**How it showed.** One load changed a label and the interval. Sums were doubled for 5 minutes, and the old alert stayed.

**Cause.** The rule's own samples were off the new interval's times, and so were taken for another rule's.

**Fix.** Only samples at an heir's times, from its last on, count as the heir's.

**Test.** `a_rule_that_goes_as_the_interval_changes_ends`, which failed before.

**Cost.** None.
