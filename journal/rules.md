# Rules without leases, and with no request of their own

**Problem.** Larkspur has 12,000 rules in 6,000 groups, or 100 group evaluations a second. Each group needs one evaluator, must move when its
node fails, keep its `for` state, and write no sample twice. Any querier must be able to list them all.

**The budget.** A PUT for each evaluation is 100 a second, or $1,300 a month: more than the rest of the cluster's requests. Even one state object
for each node, every 10 s, is $16 a month for 12 nodes, and leaves 10 s of state to lose. The floor is nothing, since writers' logs are stored
every tick whatever is in them.

## Who evaluates

| Option | Verdict |
| --- | --- |
| Leases in the map | 6,000 entries in an object that is rewritten each second, and still two evaluators after a pause. |
| One elected ruler | One node runs 200 queries a second and merges all their results. |
| **Rendezvous hashing over the map's queriers, and evaluations that can be repeated** | Chosen. |

A group's times are `k × interval + hash`, so two evaluators write the same series at the same milliseconds, and the store keeps one. Exclusion
then only saves work. The test `two_evaluators_of_one_group_double_nothing` runs every group twice on purpose. The same property lets a successor
evaluate the times that it missed, which Prometheus cannot do, so a failover leaves no hole.

## Where state lives

| Option | Verdict |
| --- | --- |
| An object for each group or node | The cost above. |
| `ALERTS_FOR_STATE`, as Prometheus restores it | Free, but it names no group: with one alert name in 6,000 groups, each restore reads all. It lacks the annotations, `keep_firing_for`, and the last time evaluated. |
| **A log line in a hidden tenant** | Chosen. It is exact, rides in the writers' logs, and expires with retention. |

Those lines also answer `/api/v1/rules`, with one query for each distinct interval. So rulers need no protocol between them, and the list
does not fail when a node is down. A checkpoint does not list a recording rule's series, which could be thousands. A successor asks the rule
again for the last time, and so knows which series to mark stale.

## Where rules live

Mimir has an object for each group. Watching 6,000 takes six LISTs a poll, and starting a node 6,000 GETs. One object for each tenant makes
every edit rewrite megabytes, at one edit a second on GCS. Groups are hashed into 32 objects, and nodes poll one tiny object with HEAD.

## Smaller decisions

- **Order within a group.** Waiting for each rule's samples to be durable takes a third of a second a rule. A rule waits only if it selects
  a metric that is still unstored, which its syntax tree tells.
- **Catching up.** The first version estimated how many missed times it could afford from the least recent cost. On paper that could leave a group
  behind for ever, never notifying, when its mean cost was over its interval. It now catches up for 30 s by the clock, and then skips.
- **Templates.** LogQL already had Go's `text/template`, so alerts reuse it with another table of functions. `query` cannot wait inside a
  template, so the template stops, the rule runs the query, and the template starts again. `promtool test rules` gives the same text for all 14
  templates of the test.

## 12,000 rules, a kill and a storm

`experiments/rules/many.py` runs three nodes, their store, the senders and an Alertmanager on three cores in all, at a fiftieth of Larkspur's
data. Its 6,000 groups ask about 120 services. One run of each, built without LTO.

| | Cores | PUTs a second | Rules that failed |
| --- | --- | --- | --- |
| No rules | 0.24 | 11.2 | |
| 12,000 rules | 1.49 | 12.4 | 0 of 11,990 |
| The minute after a node is killed | 1.64 | 10.5 | 0 of 12,112 |

Storing the file took 1.0 s, and `/api/v1/rules` gave 5.5 MiB in 0.37 s. A rule costs about 6 ms of CPU, mostly in its query.

Then 3,000 queries a second hit the two nodes that were left, far more than they can answer.

| Rules' place in the order | Failed | Recorded samples missing | Of 600 alerts, fired on time |
| --- | --- | --- | --- |
| One level ahead of other queries, with a quarter of their use counted | 4,587 of 18,004 | 953 | 500 |
| Before every other query of their class, and retried until their next time | 121 of 17,411 | 44 | 595, and the rest a minute late |

The first guess, that a discount would do, was wrong: a rule that had used 4 ms ranked with every newcomer, and newcomers never stop. The two rows
are not of one change alone, since queries also became cheaper between them, and the oldest gained turns of their own. A storm that began while groups were
still starting failed 820 of 12,599, all shed for cores: seats and the oldest query's turns went by age alone. Rules now come first there too, which has not been measured.

**Since then,** alerts go by their name and no longer by their group: [alerts.md](alerts.md).
