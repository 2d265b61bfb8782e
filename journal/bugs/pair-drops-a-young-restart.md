# A young counter's restart was left out of a pair's fixed series

**Found by.** A second reader of [the reading of pairs](../ha-right-clocks.md), before its release.

**How it showed.** One replica read 2 and left. The other read 1, and then 3. Subqueries and remote reads lacked the 1, and so the restart.

**Cause.** Any fall within an interval was taken for a slow scrape if a replica had seen none itself.

**Fix.** The fall must also end too high for a restart, by [the counter's own pace](../ha-pace.md).

**Test.** `pairs::exact::a_young_counters_restart_at_a_switch_counts_although_no_replica_saw_it` failed before. The guard no longer allows one sample in 1,000.

**Cost.** A slow scrape that steps from 2 back to 1 now counts as a restart, as in PromQL over the listing. The two send the same samples.
