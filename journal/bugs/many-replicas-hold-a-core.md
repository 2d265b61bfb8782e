# A series with very many replicas held a core

**Found by.** A lead from the outside test of guards and limits, read in the code. Its time on a node was not measured.

**Cause.** Each sample of a series was compared with every other replica, with no pause, and a sender chooses how many there are.

**Fix.** A replica is compared only with those near it in time, and a sample only until one hides it. A query fails by name if a series
has over 1,000 replicas in its time. They can still be read apart.

**Test.** `pairs::a_series_of_very_many_replicas_is_refused_by_name`, which failed before the fix.
