# One slow scrape takes half of a pair's increase

**Found by.** An outside test of [the new reading of pairs](../ha-right-clocks.md), before its release. 0.6.0 was right.

**How it showed.** Replica a covers 13 hours and b the last 12. If a's last scrape takes 9 s, `increase` of the day is 46,780 for 86,400.

**Cause.** One denied step makes a range read the fullest replica alone, even where the other has hours that it lacks.

**Fix.** A range leaves out the one reading, as the fixed series does, and never falls back to one replica. See [the decision](../ha-pace.md).

**Test.** `pairs::exact::a_slow_scrape_at_a_change_of_replica_costs_one_reading` failed before, and so did the guard, once it no longer allowed one replica's answer.

**Cost.** Under a skew, 18 of 2,400 windows over small counts have an extra reset, where 13 had.
