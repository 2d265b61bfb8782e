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

**Rates** are still equal shares for each gateway, which is wrong for a tenant whose senders all reach one. Streams have no limit for the cluster. Both could use the dealer.

**Several tenants.** A query's tasks are sent once for each tenant, and storage's replies get `__tenant_id__`. So no read of storage ever has two tenants, and retention and deletions apply as before.
Merging whole answers in the frontend would have been less code, but cannot compute `sum` or a join across tenants.
