# The page named the wrong tenant, and missed a query in a loop

**Found by** two outside tests of the page.

| How it showed | Cause |
| --- | --- |
| Ingest tripled while one gateway became four. The earlier rate was 11,667 bytes a second for a true 3,264, so no growth was marked | Each gateway counted from when it first heard of a tenant, and gave that first minute as the earlier rate |
| A new tenant that flooded was not marked | The same |
| A steady tenant was marked | A gateway that had just heard of it divided by that short time. And one more series counted as growth |
| After a node died, rates were too low, with no note | Its counts died with it |
| A cheap query in a loop was not listed | Single runs were ranked |

**Fix.** A gateway took nothing before it started, so zero is exact for that time. The sum over the present gateways is therefore right for as long as none has left. Each node notes when it last saw one leave the map.
The node that makes a report first asks all for that, and then has all count over the same length. The report gives the length, and the page and `treering tenants` say when it is short.
While a node is silent no growth is marked. A tenant that grows links to graphs by metric and by service, which are ordinary queries and so exact.

Each querier adds up CPU by tenant and text over one to two minutes. When a minute has met 2,000 texts, the cheaper half goes, which a text in a loop survives.

| Option | Why not |
| --- | --- |
| Zero before a gateway's start, and nothing else | It marks growth after each restart, since the former process's share is gone |
| The coordinator polls all gateways, and keeps the sums | It would outlast a gateway, but not an election. It also polls every tenant on every node when nobody looks. Not built |
| Counts by metric and service at each gateway | Work on the path of every write, for what a query can tell. Not built |

**Cost.** A report is two rounds of calls. For 7 minutes after a gateway leaves, the page compares with the first minute after that, so it cannot mark growth that came before. A tenant's rules are one entry among the texts.
Each node reports its 50 heaviest texts, so the sum for a light one can be too low.

**Tests.** `an_added_gateway_adds_nothing_to_the_earlier_rate` was an expected failure. Three more beside it, one of the texts, and those in the browser were written with the fix.
