# One failed scrape hid a slowly scraped pair

**Found by** the outside test of samples.

**How it showed.** With scrapes of 2 minutes, the series was absent for 50 s, for good, though the other replica missed nothing.

**Cause.** The other's next sample was looked for only a minute ahead.

**Fix.** It also counts if it is that replica's next scrape, up to 5 minutes ahead. Taking any sample within 5 minutes was rejected, since a replica that was down would then cover a true outage of the target.

**Test.** `one_replicas_failed_scrape_leaves_no_hole_however_slow_the_scrapes`, which failed before.

**Cost, and what did not work.** See [the order of readings](../ha-order.md).

**Still open.** Until that sample arrives, a query of the present lacks the series: `known_issue_nor_before_the_other_replicas_next_sample_has_arrived`. The series' own samples [cannot tell](../ha-by-window.md#stale-markers) a failed scrape from an ending. The replica's `up` could, but it lies in another shard. That has not been tried.
