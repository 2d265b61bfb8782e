# A benchmark of many tenants

**The problem.** Larkspur has 6 series for each sample a second and one tenant. The next target has 90M series in 1,000 uneven tenants, small senders, deploys, look-ups and
dashboards of 20 panels. The benchmark had to send that with every answer still checked.

| How to make tenants | Verdict |
| --- | --- |
| Give each service of one world a tenant | A trace calls services at random, so its spans would lie in several tenants. Every check that says "all services" would need a filter. |
| **Make each tenant a world of its own** | Chosen. No check changed. Tenants have the same service names, so a record in the wrong tenant fails two audits. |

What followed from that:

- A world spreads its scrapes from the start of the interval, so all small tenants would scrape at once. Each has its own phase.
- An agent sent once an interval, which with 60 pods would hold a sample for 30 s. Agents are now cut to 6 s.
- Each query asked how far every agent had come. With small senders there are over 100,000 agents, so that is found at most every 50 ms.
- The audit asks 71 counting queries of each tenant's metrics. Small ones mostly wait for the store, so eight count as one in flight.
- Whole dashboards are about one in seventy visits, so most could be late within a p99 of everything. They have a limit of their own.

**The incident's victims.** The script struck the first nodes that had joined, which own nothing if the cutover is late. It now reads the status and strikes the busiest writers.
A slow machine is a node that is stopped for 60 ms in every 90, and whose store is 300 ms slower. Busy loops on its cores were not used, since they would also slow a node that shares them.

**One run,** of a development build with 2 to 8 nodes on one core, `--shape wide` at a scale of 0.002, and the store like S3. It tests the tool, and says nothing of speed.
The audit found all 7.06M records of 10 tenants once. Of 11,334 visits, 9,070 were checked and right, 1,346 unchecked, 918 failed, and none was wrong. Late writes were 0.3% before the surge, and 39%,
5% and 15% with the slow, the killed and the paused writer. It has not been run with a core for each node.

## The shape

| | At `--scale 1` | Flag |
| --- | --- | --- |
| Series | 90M in 450,000 pods, scraped every 30 s | |
| Tenants | 1,000, named `bench-0` and so on, whose sizes fall as 1/rank. The first has 13% of the load, and the failing services. All use the same names for their services. | `--tenants`. A `--header` that names a tenant replaces `bench`. |
| Small senders | A tenth of the pods send each scrape as a request, and their lines every 5 s. A tenth of the spans come 50 to a request. They share the generator's connections. | `--small-senders` |
| Deploys | All pods of a service are replaced within 30 s, about every 4 hours. | `--pod-lifetime`. `--deploy-at 2m` also times a deploy of the largest service. |
| Rules | 500 more a second, asked as instant queries | `--rules` |
| Look-ups | 20 a second: a service's instances, and a tenant's jobs, metric names and logging services | `--look-ups` |
| Dashboards | 10 a second, each of 20 panels about one service, asked at once. A dashboard is as slow as its slowest panel. | `--whole-dashboards` |

The audit counts every tenant, and the timed queries ask the largest. The shape has no zones, and no history unless you backfill it.
