# An alert must not read half a revision

**Problem.** One late request resolved true alerts on a ratio of two recorded series, and a sender that caught up made a recorded counter fall and page. Each sample was right for *some* set of records,
but the samples that one query read were of different sets. A group revises rule by rule, and its past stretch by stretch, each at its own pace. Other groups do so on other nodes.

**What must hold.** An alert changes only on samples that its rules give over one set of records.

| Option | Verdict |
| --- | --- |
| Alerts wait while a rule that they read has stale times, as after an outage | With one sender that is always late there are always some, and old times wait up to 5 minutes for their turn. Alerts would never move. Dropped on paper. |
| A round revises all rules up to the present, and a checkpoint before and after it tells alerts to keep out | It cures both scripts, which have one group. But requests and errors may be recorded by two groups, or through a chain, and each is then whole and they still disagree. It also gives up the pace, which is what bounds the cost of a late sender. Dropped on paper. |
| Revisions carry a number, and alerts read as of one | Needs an order across groups, and a change in the store's reader. Dropped on paper. |
| The alert evaluates its recording rules over its whole window | Needs nothing of any other node. But `sum_over_time(x[30d])` would cost a day of each rule at every change. |
| **The same, for only the times that may be out of date** | Chosen: `recorder/recheck.rs`. |

A checkpoint already told a successor the first time that needs a revision. It now also has the databases' revisions at its last look. The alert's evaluator asks those databases what has been written since,
and so finds the times that the group has yet to notice, or is revising at this moment. It evaluates those, and all that read them, into the memory that alerts already use during an outage.

Four things were not in the first plan.

- **It gives every sample, in its time's last millisecond.** With only the differences, the group's own next write would take the same place with newer input, for the older times alone, and the counter would fall again.
- **Rules that read no other are asked at once.** A request can still arrive between their queries, as it can between two selectors of one query. So an alert begins, or ceases to fire, only if the stored samples say so too.
- **Only news is checked.** An alert that is held through an outage differs from its rule's answer at each evaluation. Checking each of those would have added load just when there is too much.
- **Thousands of groups may record one metric,** each for its service. Going by names and fixed labels, one service's alert would have evaluated them all. A rule whose every selector excludes the label's value that the alert asks for is left out (`recorder/feeding.rs`).

**What is left.** A check that fails, takes over 30 s or needs over 100 rules goes by the stored samples, since an alert that never fires is worse. Queries in templates, and dashboards, read stored samples.

## Senders that the cluster turns away

The watermark knew only the rules' own probe, which passes no gateway and goes to one database.

| Option | Verdict |
| --- | --- |
| A probe for each tenant and database | Still meets no limit, since it is small. Not built. |
| Gateways write their refusals as lines | Fails just when that database is the one that is down. Not built. |
| Queriers ask all gateways | 48 nodes would make 1,150 calls a second in calm times (computed). Not built. |
| Hold from the oldest record that was refused | Exact, but most refusals come before the body is read. Not built. |
| **A gateway tells the others each second, only while it turns writes away** | Chosen: `core/src/setbacks.rs`. |

Refusals make one spell while each comes within the wait of the one before. A watermark that moved on through a row of them, as it does through outages, would pass a sender that backs off for 45 s and is refused each time.
The price is that a tenant which is refused once a minute, after a longer spell, has its alerts end up to an hour late. Its rules' health says so.

## The guard

`late_senders::alerts_go_as_with_all_records_in_time` runs a ratio, a chain, a counter, a running maximum and alerts on lines, in random groups, once with senders in time and once with late and refused ones.

| Code | Seeds that fail |
| --- | --- |
| Neither fix | 8 of 8 |
| With refusals counted | 3 of 8, with false pages on the ratio and on both counters |
| Both | 0 of 68 |

Its first version found only the refusals. Its thresholds were too far from the true ratio, and its rates looked back over one level of the pace, within which a revision is whole.

## Cost

The time from an evaluation's due time until the Alertmanager heard of the alert. One node of a test build on a busy machine, the store at 20 to 200 ms, `sum by (job) (rate(x[1m]))` recorded in the alert's group, 6 or 7 changes each:

| Series of `x` | Before, median and range | After |
| --- | --- | --- |
| 10 | 1.3 s (1.0 to 1.6) | 2.1 s (1.7 to 2.5) |
| 20,000 | 1.4 s (1.0 to 1.9) | 2.0 s (1.6 to 2.5) |

It does not grow with the input here, so it is presumably the five steps that each confirm the map. Each rule is evaluated twice, first only to learn what it reads. An alert that does not change, or reads no recorded series, makes no query more.
