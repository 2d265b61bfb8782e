# Readings that were 16 hours apart denied a pair's restart

**Found by.** An outside test of [the new reading of pairs](../ha-right-clocks.md), before its release. 0.6.0 was right.

**How it showed.** `increase` of a day was 56,994 for 85,786, and `resets` was 0.

**Cause.** A replica whose two readings around a switch rise counted as a witness that had seen no restart, however long it had been away.

**Fix.** It is one only if none of those steps is longer than the evidence of a skew reaches.

**Test.** `pairs::exact::readings_that_are_hours_apart_deny_no_restart`, which failed before.

**Cost.** None in the tests of skews.
