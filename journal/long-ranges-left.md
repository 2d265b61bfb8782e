# Stored panels and span counts across epochs are not built

Two long queries still miss their targets. Neither was measured again, so these figures are extrapolations from a3b33d0d.

## A panel of one cluster over 30 days, and over 13 months

It takes 740 and 9,600 CPU-seconds. The target is 2 s once it has been asked before.

What exists: a worker [keeps the steps](results-by-steps.md) in memory, and after a timeout [the next ask goes on in slices](standing-sums.md#what-was-built) that are each kept.
A restart, a move or a cutover that changes a shard's keys loses them. [Summaries by the half hour](half-hourly-summaries.md) give steps of 30 minutes the cost of hourly ones, and fetch a third of the bytes.

To outlast those events, steps must lie in the bucket. Reading the code settled this much of the design:

| Question | Answer |
| --- | --- |
| Who stores them | The querier, after it has merged the shards. A worker's results are named by its keys, which cutovers change |
| What proves them true | A `Stamp`, as in memory. A survey of all keys takes each archived epoch as one write, so 13 months need no more than the 512 manifests that the map lists |
| One object for a question, or one for each day | Days. A panel that reaches back to the retention would otherwise hold expired sums until it is next written |
| Which days | Those that took more CPU than a PUT costs, which is half a second |
| What names them | The tenant, the query's view, the task without its steps, the tenant's last deletion, and the release, whose PromQL may differ |

These parts are protocol, and need the models and the simulation first. That is why it was not begun:

- A deletion must not be reported as processed while a stored sum has its samples, and a paused querier can store one afterwards.
- Retention by selector has to remove days too.
- A bucket that is restored in place gives revisions new meanings, so no stored day may outlive a restore.

## One service's span count over 30 days

After ten scale-ups it takes 8.3 s and 10,000 GETs, where the target is 2 s and 500. Spans are keyed by trace, so the count reads every database of every epoch.
It needs counts by service for each archived epoch, beside that epoch's filter of labels, which a late record already voids. Deletions and retention by tenant would have to void them too.
