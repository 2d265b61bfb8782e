# A kept result went on showing an HA sample that fresh queries hid

**Found by** the outside test of clients. [The fix for slow scrapes](ha-slow-scrape-counts-twice.md) had caused it, so no release has it.

**How it showed.** Both replicas scraped every three hours, and the first's last sample lay in the previous epoch. The second's showed while it was 290 s old. 15 s later
it still did, but not with `Cache-Control: no-store`.

**Cause.** A lone sample of the last five minutes is taken for a new series. So an answer rested on the clock, and only writes voided a kept step.

**Fix.** A read of replicas notes from when it took samples for young, and the steps that reach that time are computed again at their next use.
A shared scan now passes this to all its tasks, with the floors that it read by, which only its first task had learnt.

**Test.** `kept::a_slow_pairs_sample_that_showed_only_while_it_was_young_is_not_kept`, which failed before the fix.

**Cost.** The latest five minutes of a query of HA pairs are not used again. While samples arrive, they were not anyway.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
