# Limits that contain the culprit, and queries across tenants

**Problem.** The series limit held for each writer, so its meaning changed with the cluster's size. And one metric that ran away took all of its tenant's room, after which every other service's new series were refused.

| A limit on the cluster's series | Verdict |
| --- | --- |
| Divide it by the writers, as Mimir does | Mimir spreads a metric over all ingesters. Here it lies on about four writers, so a tenant with few metrics would be refused far below its limit. Not built. |
| Gossip the counts | Every writer may take all the room between two rounds. Not built. |
| **One node deals out shares** | Chosen. What is dealt never passes the limit. It stores nothing, since writers report what they hold. The price is a 503 for a burst, until the next deal. |

**The runaway.** A limit for each metric needs a number that nobody knows beforehand. So the rule is relative: a name with nine series for each that is left gets no more. It needs no setting, and refuses nothing while a tenant is far from its limit.

**Rates** are still equal shares for each gateway, which is wrong for a tenant whose senders all reach one. Streams have no limit for the cluster. Both could use the dealer.

**Several tenants.** A query's tasks are sent once for each tenant, and storage's replies get `__tenant_id__`. So no read of storage ever has two tenants, and retention and deletions apply as before.
Merging whole answers in the frontend would have been less code, but cannot compute `sum` or a join across tenants.
