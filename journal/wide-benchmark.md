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
