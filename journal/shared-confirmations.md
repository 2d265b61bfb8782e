# One node reads the map for many

**Problem.** Each query needs a GET of the map that left after it began. Nodes shared only their own, so 200 queries a second made 163 GETs, or $169 a month. And 480 nodes would ask for more than S3 gives one object.

| Option | Verdict |
| --- | --- |
| Leases, or witnesses that vouch for a map | They trust a clock, or need an operator once all old nodes are gone |
| The coordinator reads for all | Its loss would then delay queries just when it causes an election, and 480 nodes would send it tens of thousands of calls a second |
| **The first member of each 64 reads for them** | The proof is unchanged: the GET still leaves after the query began |

`model::shared_confirmation` shows that three rules are needed: a query waits for a later call, a call waits for a later GET, and the sharer answers only a process that its map lists. The last is for a node that was
started on a copy of the bucket, whose map names the original's members.

A silent sharer cannot be told from a slow GET until the store's usual time has passed. So it is hedged by the node's own read at that time. After losing once it is asked side by side with the bucket, until it wins. That needs no timer and no list of suspects.

| 12 simulated nodes, 200 confirmations a second, store at 20 to 200 ms, four seeds | |
| --- | --- |
| GETs of the map a second, with the 12 idle polls | 37 to 38 |
| Wait, p50 and p99 | 111 to 114, and 211 ms |
| The longest wait when the sharer is paused | 437 to 455 ms |

Twelve real nodes with 750 queries a second made 37 GETs a second in all, and a cap on the map's GETs, scaled from S3's for 480 nodes, left their p99 at 234 ms. It had been 676.

Reads are 40 ms apart only after one that several callers shared. A fixed gap would hold a lone client to 25 queries a second at a quick store.

## Idle polls

Conditional GETs alone do not stop idle traffic from growing with the square of the cluster, since the map's time changes every 3 s. The map now begins with the fields that change so, and a digest of the rest. A poll that nobody waits for reads those 84 bytes,
and joins them to the rest that it has. An idle node among 120 reads 25 bytes a second, and one among 12, whose map is small enough to read whole, reads 284. The price is a second round trip for a real change that no hint announced.

Any new field that changes in every generation must go in the head. The time from which tenants' retentions count was first put in the rest, and those 25 bytes became 1,200. The simulation's test caught it.

## Rules in detail, at `025adb94`

| This | Rests on |
| --- | --- |
| A query | A GET of the map, beside the query's first tasks. If a lease or setting has changed, those run again. Workers wait for that generation. |
| A refusal as too old | A GET of the map |
| A refusal as too new | That, and the timestamp of a probe that is written then, at most twice a second |

All who wait on a node share these requests, and for queries one member of each 64 reads the map for the others, after they have asked. So queries make at most 25 GETs a
second for each 64 nodes. A node whose sharer is later than the store usually is reads the map itself, and asks both until the sharer is first again.

Each GET has `If-None-Match`. The map begins with its times and a digest of the rest, so a poll that nobody waits for reads 84 bytes unless the rest has changed.

A read starts on a map that was confirmed within the last 2.5 s. A part that stores nothing, such as a repeat, is answered with the next slot.

## Rule groups

A pass ran its rules one by one, and each waited 138 ms for its own confirmation. It now runs up to eight together, unless one reads or records the metric of another, and later ones use the first's confirmation.
After a write that a later rule reads, the map is confirmed again, since a new owner may have taken that write.

On three real nodes, 15 groups of 200 rules every 15 s now make 11,963 of their 12,000 evaluations a minute, with none counted as missed. They made 7,369. That is one run.
