# A shorter interval evaluated new rules on the past

**Found by.** The outside test of the operator's tools.

**How it showed.** An interval went from 1 h to 10 s, and a new alert got samples from before its rule existed.

**Cause.** The times since the last evaluation seemed missed at the new interval.

**Fix.** A checkpoint has its interval, and only what that had missed is made up.

**Test.** `a_shorter_interval_evaluates_nothing_before_the_change`, which failed before.

**Cost.** None.
