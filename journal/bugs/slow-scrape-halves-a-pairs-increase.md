# One slow scrape takes half of a pair's increase

**Found by.** An outside test of [the new reading of pairs](../ha-right-clocks.md), before its release. 0.6.0 was right.

**How it showed.** Replica a covers 13 hours and b the last 12. If a's last scrape takes 9 s, `increase` of the day is 46,780 for 86,400.

**Cause.** One denied step makes a range read the fullest replica alone, even where the other has hours that it lacks.

**Fix.** **Open.** Leaving out the one reading, as the fixed series does, should do. The answer is then neither one replica's nor the splice, so the guard's oracle has to change first.

**Test.** `slow_scrape_halves_a_pairs_increase.py` is expected to fail.
