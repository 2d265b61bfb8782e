# One failed scrape hid a slowly scraped pair

**Found by** the outside test of samples.

**How it showed.** With scrapes of 2 minutes, the series was absent for 50 s, for good, though the other replica missed nothing.

**Cause.** The other's next sample was looked for only a minute ahead.

**Fix.** It also counts if it is that replica's next scrape, up to 5 minutes ahead. Taking any sample within 5 minutes was rejected, since a replica that was down would then cover a true outage of the target.

**Test.** `one_replicas_failed_scrape_leaves_no_hole_however_slow_the_scrapes`, which failed before.

**Cost, and what did not work.** See [the order of readings](../ha-order.md).

**What stays.** Until that sample arrives, a query of the present lacks the series, since its samples [cannot tell](../ha-by-window.md#stale-markers) a failed scrape from an ending.
The replica's `up` could, but it lies in another shard, and that has not been tried.

The same holds in Mimir, for longer. By its `pkg/distributor/ha_tracker.go` at 01bfb2ea, which was read and not run, `checkReplica` refuses every sample of the replica that is not elected, and
another is elected only when the first has sent nothing for the failover timeout. A replica that fails a scrape goes on sending, so the hole is stored for good. Treering closes it when the other's sample arrives.
`a_failed_scrape_hides_a_series_only_until_the_other_replicas_next_sample_arrives` asks both halves.
