# Limits that contain the culprit, and queries across tenants

**Problem.** The series limit held for each writer, so its meaning changed with the cluster's size. And one metric that ran away took all of its tenant's room, after which every other service's new series were refused.

| A limit on the cluster's series | Verdict |
| --- | --- |
| Divide it by the writers, as Mimir does | Mimir spreads a metric over all ingesters. Here it lies on about four writers, so a tenant with few metrics would be refused far below its limit. Not built. |
| Gossip the counts | Every writer may take all the room between two rounds. Not built. |
| **One node deals out shares** | Chosen. What is dealt never passes the limit. It stores nothing, since writers report what they hold. The price is a 503 for a burst, until the next deal. |

**Through faults.** An outside check took 7,162 series under a limit of 6,000, and a test with no fault 20,487 under 20,000. Reading the code gave five leaks, which were closed together and not measured apart:

| Leak | Cure |
| --- | --- |
| A writer's tables spent one grant at once | A part with new series holds its tenant's turn, if that tenant has the limit |
| A new owner counted a table only from its first write | A report counts every open table |
| Between two owners nobody counted a database, so its series' room was dealt out | Reports name their databases. More is dealt, and series are refused, only while each is counted exactly once, or after 30 s |
| A writer that gave up a table kept its share | The grant ends with the table |
| Seeds that a new owner loaded from the bucket did not count | All seeds count |

The third replaces a guess (a use above the share meant a takeover). A dealer that remembers each database's last count was weighed too, but forgets all when it is the node that dies.

**The runaway.** Three wishes cannot all hold: nothing is refused below the limit, nothing is taken above it, and a runaway costs the others nothing.

| Give up | Result |
| --- | --- |
| The third, as Mimir does by default | 227 of 300 new `up` series of other services were refused |
| The first: a name with nine series for each that is left gets no more | Built first. It refused 1,201 of 19,900 series under a limit of 20,000, against a guarantee |
| **The second, and only beside a runaway** | Chosen. The others get a tenth of what it took. A tenant without one stops exactly at the limit |

**Rates** are [summed by the same node](bugs/one-gateway-gets-a-share-of-the-rate.md). Streams have no limit for the cluster.
The third and fourth cures above were later replaced: they [failed writes in each handoff](bugs/handoff-fails-writes-under-series-limit.md), and [still counted twice](bugs/failover-refuses-series-within-limit.md).

**Several tenants.** A query's tasks are sent once for each tenant, and storage's replies get `__tenant_id__`. So no read of storage ever has two tenants, and retention and deletions apply as before.
Merging whole answers in the frontend would have been less code, but cannot compute `sum` or a join across tenants.

## Rules in detail, at `025adb94`

- `--tenant-series` bounds a tenant's active series on one writer, over all its ranges of one epoch. A series counts until an hour of sample time
  after a sample, rounded down by up to eight minutes. Only its latest unbroken spell counts, and after a takeover only its newest sample.
- A sample is refused if it would make its series count at a time when the tenant is at its limit. That befalls new series, those that come back after
  an hour, and those that catch up from over an hour behind. So history may come in any order, and series that keep up are never refused.
- An active series is seeded into the next epoch whatever its tenant's limit, up to twice the default limit for a writer, and is not refused there.
  It counts from its first sample. New series are refused once they and the seeds from the epoch before come to twice the limit.
- A new series is also refused if all tenants together would pass 1.5 times the default limit, or its own tenant twice what is left of that. So the largest
  are refused first, and a small tenant always has room. Series that go on are not refused for this, nor is the backlog of series that the same owner has forgotten as idle.
  If a tenant passes its share that way, or by a takeover, the excess is not counted against the others.
- A series' labels may be stored without any sample. No query or listing shows such a series.
- A database can give out 4 billion ids.

Nothing is refused below `max_global_series_per_user`. If one metric or service has run away and filled it, that gets no more, but the others still get
a tenth of what it took. So a tenant with a runaway can reach 110% of the limit. A runaway has a fortieth of the limit on one writer, and at least 1,000 series.

A service gets a new log stream only while it has fewer than are left. For 30 minutes after a takeover or cutover, the order in which streams come does not matter, and there may be twice as many.

`treering tenants` reports these:

| Figure | Is |
| --- | --- |
| Samples, lines and spans a second | Those acknowledged in the last 30 to 60 s, repeats included |
| Series | Those that writers hold as active, counting each replica of an HA pair. Around a cutover, those of the epoch that has more |
| Bytes a second | Those records' labels and text, before any compression |
| Share, or cost | The tenant's part of those bytes, and on the page that part of the running bill. Stored bytes are not counted by tenant. |

A sender is its address, its `X-Forwarded-For` and its `User-Agent`. Requests that failed whole are listed too, but not those that lack credentials or have an unknown
content type. A gateway keeps the latest 32 kinds for each of 2,048 tenants, in memory, and logs the first of each kind.
OTLP deltas that name no sender are listed and logged by service, for up to 100 services of a tenant.
