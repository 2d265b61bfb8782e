# An election by the map's age forgot that the rest were silent

**Found by** the simulation's test of splits, when a change elsewhere shifted its random numbers.

**How it showed.** One node of eight kept the bucket, and a write waited 7.84 s, against a limit of 7.

**Cause.** A candidate counts the others as lost since its coordinator fell silent, once it has seen the map unchanged for 1.25 s past
that lease's end. The map's last write may be 3 s before the split. Then the office fell vacant by the map's age one round earlier, and the
winner counted their silence only from the start of its campaign, and gave them the majority's grace on top.

**Fix.** A vacancy that is confirmed after the lease's end counts as the same evidence.

**Test.** `no_write_waits_over_7_s_on_the_side_of_a_split_that_keeps_the_bucket` failed on that seed, and then passed with a worst wait of
6.95 s. Nothing pins the seed to this case.

**Cost.** None.
