# A query load that can break the cluster

**Problem.** The benchmark asked five to nine queries a second, all about small services, one kind after another, with windows that
ended where the data was complete. The incident passed. Measured from outside with 1,000 queries a second, it collapsed in five
seconds. The benchmark had been measuring a cluster that nobody was looking at.

**What the load needed, and why each part matters.**

| Choice | The easier one, and what it would hide |
| --- | --- |
| Open loop, Poisson arrivals, latency from the due time | A closed loop slows down with the cluster, and never shows a queue that grows |
| Windows end at the present | A window that ends at the acknowledged time has no writes in it, so a result cache would serve every repeat |
| Half of the rules are at a millisecond of their own | Whole seconds let identical rules share a run |
| A quarter of range queries are not aligned to the step | Aligned ones share every step with each other |
| Failing services are drawn from the largest | The old dashboards left out the largest twentieth on purpose |
| A retry on another node after 10 s or an error | A retry is extra load just when there is none to spare |

**Checking answers that end at the present.** The records of the last seconds may or may not have arrived, so the newest steps have
no one right value. The generators already agree on a time below which all is acknowledged. A range query is checked at the newest
step below it and at one more. A page of lines must hold every acknowledged line that is newer than its last, and may hold any other
line that was sent. A search's traces must be true matches: the generator's random numbers are invertible, so a trace id gives back
its lane and number in about 2 ns a lane, and the trace is made again.

Recomputing is dearer than answering: a scrape takes some microseconds to make, so one rule on a service of 2,000 pods takes over a
second. Checks therefore run after the answer, on two small thread pools, and an answer for which they have no room is counted as
unchecked. One pool for all would have let a large check keep out thousands of small ones. At 1% of Larkspur, 2,123 of 2,480 answers
were checked, and nearly all the rest were rules at the present.

**The collapse, reproduced** before any change, on commit c2538e2: three writers of 4 cores on their own machines, samples alone at a
quarter of Larkspur, 130 queries a second and then 650 from 40 s.

| Second | Samples acknowledged a second | Senders were behind by |
| --- | --- | --- |
| 34 | 598,000 | 0.4 s |
| 64 | 1,746,000 | 0.6 s |
| 94 | 48,000 | 26 s |
| 154 | 0 | 88 s |

It took about 30 s here and not five, since this load's failing services are drawn by seed. Nodes stopped answering `/ready`. The
generator then ran out of local ports, so the later seconds show its trouble too.

**The checker's own wrong answer.** With seed 27061 one step of one service was called wrong in about half the runs. The guess was that
the checker compared a gap with 1.1 intervals in milliseconds, and Prometheus in seconds. A scan of that seed's ordinary services for
windows in which the two disagree found exactly one, in `shipment-router`: samples at 2.589, 8.559, 14.559 and 20.559 s, and a gap of
6.589 s, which is 1.1 × 5.990 s. Prometheus 2.42, given those samples, answers 1.4694, as the product does. The checker said 1.6694.
It now compares in seconds, and a test holds Prometheus's value.

**And a second one.** In a full run, one of 180,000 answers was called wrong: a search returned a trace that "should not be there". Every
lane has some number that gives any id, and the checker took the first lane whose number was under 2^40, which by chance is a wrong one
for about one id in 5,000. It took lane 672 and number 1,031,111,319,114. It now takes the least number, and the trace so found does
have a failed span in the service that was searched.

## The mix and its checks, at `025adb94`

While data is sent on schedule, queries arrive at random, in open loop: 200 a second at `--scale 1`, and five times as many
(`--query-surge`) from the first moment of an incident until it calms. Look-ups and whole dashboards surge too, and the further rules do not. Latency runs from when a query was due. A client waits 10 s,
and after any error asks once more, at another address. Results may be reused, as they would be for Grafana.

| Share | Queries |
| --- | --- |
| 27% | Instant rules over 5 minutes: an error ratio, and a latency quantile |
| 32% | A service's panels: requests by code, latency quantiles, memory |
| 8% | A pod's raw samples with no metric name, a namespace's CPU, a cluster's requests |
| 20% | LogQL: newest lines, a filter, volume by level, a parser, a pod's lines, an id in a namespace |
| 13% | A trace by id, searches for failed or slow traces or by an attribute's value, and span counts |

Windows cover 5 minutes to an hour, and end at the present. Three quarters of the range queries are aligned to their 15 s step.
Rules take each service alike, and panels take services with a popularity that falls as 1/rank. In an incident a third of all
queries are about three failing services, which the seed draws from those with over 100,000 series. Half of their lines are then
errors, and their added pods log eight times as much as their usual ones. An incident also adds 2% of queries about all services of a
tenant at once: their rate of errors, and the list of those that have any. So nearly all PromQL reads the same few metrics. A panel's rate looks back a minute or four scrapes. Kinds that a peer or a protocol cannot serve are left out.

Only what is wholly acknowledged can be known, so the check covers the newest such step and one more of a range query, all
acknowledged lines of a page and names of a look-up, and half of the rules, which are evaluated that far back. It thereby also shows that an acknowledged
record is visible. The peers make no such promise, and get 45 s of grace (`--dashboard-lag`). Checks run on a quarter of the
generator's cores. An answer that cannot be known, or for which they have no time, counts as `unchecked`.

Counts must be exact. Raw samples must be the same floats, and lines and spans must have the same content. Computed values
may differ by one part in 10⁹. A search for slow traces must return only true matches, and all of them up to its limit.
