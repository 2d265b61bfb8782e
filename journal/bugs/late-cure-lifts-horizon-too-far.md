# A late cure of the map put the horizon too far ahead

**Found by** the outside check, against the protocol's page.

**How it showed.** The spare was copied over a map that had been lost for 100 s. The horizon then led by 757 s, where 11 minutes are documented. A day's loss would have held cutovers back for a day.

**Cause.** The horizon was lifted from the latest that the store's clock could show. That bound grows with the time for which no poll has found a map.

**Fix.** It is lifted from the earliest. That is no earlier than the copy, which came after any horizon that the lost map set.

**Test.** `sim::spares::the_horizon_leads_no_further_for_a_cure_that_comes_late` failed before.

**Cost.** None.
