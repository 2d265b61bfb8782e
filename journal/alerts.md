# Alerts by name, behind one watermark

**Problem.** In 0.4.0 an alert's state belonged to its group. A rename made a new group on another node, which had to find the old group's alerts, while the
old one had to learn whether anything had taken them over. Each group also worked out by itself when an outage had ended. Dozens of bugs were fixed one at a time,
and the evaluator grew to 2,328 lines, with 1,300 more around it. Two of those fixes broke what 0.3.0 did right: with no fault, a rename as a node started resolved 4 of 12 alerts that held.
Seven cases stayed open, and the outside check of alerts could fail, with an ending 104 s late where 100 are allowed.

## Who owns an alert

Alertmanager knows an alert by its labels, and one of those is the rule's name. So only a tenant's rules of one name can speak of the same alert.

| Option | Verdict |
| --- | --- |
| Groups evaluate, and state is stored by rule and labels | It was the plan. A rename does then move nothing. But after an edit, the old rule still has to learn whether a rule on another node gives its alerts, and that is the old machinery again. |
| All of a tenant's rules on one node | Simplest. One node would run Larkspur's 200 queries a second, hold all its alerts, and delay them all when it failed. |
| Groups evaluate, and send their findings to the name's owner | It needs calls between evaluators, and a rule that reads `ALERTS` would wait for two nodes. |
| **One task for each tenant and name, which evaluates at the groups' times** | Chosen. Every word on an alert comes from one place, so an edit is a change to a map in memory. |

A rule's state goes by a hash of its expression, labels, `for` and offset. A changed rule is a new one. It starts at the time where the old one stopped, and takes the alerts that it finds, by
their labels. What is left ends once the new rules have been evaluated, 10 s after the removal at the earliest.

**The price.** A group no longer runs in one place, so an alert that reads a recording rule before it waits for that group's checkpoint, which is one more query of lines. Other groups are asked only when an
alert is about to change, or after missed times. Asking always was dropped on paper: where 6,000 groups record one metric, each evaluation would read 6,000 checkpoints. A rule waits for another group's times
only if they are strictly earlier, so rules that read each other cannot deadlock.

A name that 6,000 groups share is on one node. Its checkpoints are paced by their size, and are stored at once only when an alert or a rule's health changes.

## When an alert may end

| Option | Verdict |
| --- | --- |
| Each group probes, and counts its inputs' samples to see whether senders are back | That was 0.4.0: several kinds of wait, and up to five probes a minute for each group. |
| The coordinator puts a watermark in the map | Free, but the map can be written while logs cannot. |
| One node probes, and all read its line | The watermark would always be a few seconds old, so each time would be evaluated twice. |
| **Every node probes every 2 s, in one stream, and reads the others' lines only after a gap of its own** | Chosen. The probes share a PUT. In health the watermark is ahead of the present, and costs an evaluation nothing. |

A probe holds what its node knew *before* it. So one that fails, and is stored later all the same, proves nothing false. That had been a bug of its own.

The wait after an outage is counted in time during which writes work, summed over the gaps between outages. The watermark therefore moves from one outage's start to the next, and a row of outages no
longer keeps ended alerts for ever. The wait is twice the time for which the watermark has stood, and at most 60 s. Twice each outage's own length was the first idea. On paper it fails for a store that
flaps, since a sender's back-off grows through all the flaps.

Each time is *previewed* when it is due, which may fire alerts and ends none. It is *settled* once the watermark has passed it, exactly as Prometheus would, 60 times to a query. In health one query does both.
One map of alerts with extra fields was tried on paper first. It could not write `ALERTS` for a past time, since it held later knowledge.

An end is sent only after a checkpoint without that alert is stored. So a successor can never fire it again, and the queries that looked for such ends are gone. A start is sent before its checkpoint,
since writes may be failing. A successor asks the Alertmanagers for those, in the background.

## What the model found

`crates/rules/tests/rules/model.rs` runs 750 simulated seconds of random regrouping, moves by deletion, edits that split and merge rules, outages of three kinds, kills and a sender that backs off. Its model knows only
when each condition held. Once the hand-written tests of alerts passed, it still found these faults.

| Fault | Cause | Fix |
| --- | --- | --- |
| An alert that held was resolved after an edit and a move | The replacement was on its way to another group before this node had seen it | Any recent loss of a namesake extends the 10 s |
| `for` began again after an edit in an outage | A new rule started at its group's last change, which each rename moved | It starts where the removed rule stopped |
| An alert went back to pending just after it fired | The new rule's first time was before the old rule's last | The same, and an alert's time never goes back |
| `keep_firing_for` ended early after two edits | Of two copies of an alert, the one that had held less recently was kept | The later one wins |
| A series of `ALERTS` outlived its alert | Two rules each left its stale marker to the other | A name that has had several rules also ends its series in one place |

A stress run of an old test found one more, in 3 runs of 100: a single past time was settled without asking the groups that it read.
After these fixes, 150 seeds pass for senders' series and 40 for recorded ones. CI runs 8 of each.

## Measured

The outside check, with a real Alertmanager: 10 minutes, `--nodes 3 --rate 2`, unoptimised builds on three shared cores, one run each. The slowest ending is in time without a fault, where 100 s are allowed.

| | Seed 3 | Seed 4 | Seed 7391 |
| --- | --- | --- | --- |
| 0.4.0, from [its last runs](bugs/ended-alerts-linger-after-outage.md) | 72 s | 78 s | 96 s, and **104 s** |
| Now | 66 s | 60 s | 56 s |

`experiments/rules/many_tenants.py` has 29,070 rules a minute in 1,000 tenants, on three nodes with no senders. The two release builds ran once, side by side, on a busy machine. An earlier run of 0.4.0 took 0.49 cores.

| | PUTs a second | GETs a second | Cores | Memory | Rules that failed |
| --- | --- | --- | --- | --- | --- |
| No rules | 0.3 | 3.3 | 0.04 | 181 MiB | |
| 0.4.0 | 12.7 | 58.9 | 0.47 | 330 MiB | 0 of 29,000 |
| Now, with revisions | 12.7 | 60.2 | 1.17 | 554 MiB | 0 of 29,088 |

The PUTs are the three writers' ticks, so rules add none where those are busy. A task for each name makes about nine times as many checkpoints as one for each group did here.
Those, the reads of groups' progress and the revisions together cost 0.7 cores more, or 1.4 ms for each evaluation. No profile has told them apart. One write for the checkpoints
of a group's names on a node is the first thing to try.

Real buckets of 0.3.0 and 0.4.0 were killed with 201 alerts firing, one kept by `keep_firing_for` and one pending. After the upgrade none was resolved, each had its start, and the pending one fired on time.

Alerts, the watermark, the schedule and checkpoints' lines now take about 2,450 lines. Recording rules, which have [gained revisions](revisions.md), take 1,860. The code that the two replace had 3,660, so the crate has grown.

## What it gives up

- A rule that reads no records waits for the watermark like any other.
- While writes fail, an alert on a recorded series neither fires nor ends. In 0.4.0 it fired on the last sample, which was a known issue of its own.
- An alert that began and ended within an outage, and that no preview saw, is never sent.
- An alert that has ended is resolved once the watermark passes its end, even if it has come back in records that a later outage still holds back. It fires again when they come. To wait for those too is to wait for ever in a row of outages.
- If any querier can write, there is no outage. A sender that is tied to a dead node is a silent sender.

## Rules in detail, at `025adb94`

| Change | What happens to a rule's alerts |
| --- | --- |
| Its group is renamed, or it moves to another group or namespace | Nothing. To move by deleting and then storing, store within 10 s. |
| It is edited, split or merged | The rules that replace it take over the alerts that they find, with `for` and `keep_firing_for` counting on. The others are resolved once those rules have been evaluated. |
| It is deleted, or gets another name | Its alerts are resolved after 10 to 20 s. |

While an Alertmanager is down, the newest word on each alert waits for it, in turn: up to 200,000 for each tenant on a node, of which the resolved
may take a sixteenth of `--memory`. A node drops the words on a rule that has gone to another node, which sends them afresh.
Each alert's link ends with a `mark`, by which the cluster knows its own in `GET /api/v2/alerts`.

Senders keep their records through an outage, and resend them after a back-off. Until they have, a live series looks like one that has ended.
The *watermark* is the time up to which senders have had their chance, and **no alert ends at a time past it**.

An outage is 5 s or more in which writes fail, no gateway is up, or no querier runs. The watermark then stands at the outage's start, until writes have
worked for twice its length, and for 60 s at most. The time between outages adds up, so alerts end during a row of outages too. Otherwise the watermark is the present.

| Times | What alerts do |
| --- | --- |
| Past the watermark | They begin and fire, so `absent` reports the outage. None ends. `ALERTS` is not written yet. |
| Once the watermark has passed them | They are evaluated again, in order, up to an hour back. That ends alerts, moves their starts back to the true ones, and writes `ALERTS`. |

Alertmanagers hear only of the present. An alert that began and ended unseen is in `ALERTS`, and is never sent. One that has fired and holds now is not resolved for a gap in the past.

An alert that reads what other rules give keeps its state while they have times to record, and does not end while they have times to revise.
If they make no progress for 5 minutes without an outage, it reads what there is. A rule that fails by its own fault holds back no other, as in Prometheus.
One that is refused, or needs a missing object, holds back the alerts on all that its group records, for those 5 minutes.

A rule is evaluated at its group's times, which follow from the group's name and interval. All of a tenant's alerting rules of one name have one
evaluator: the querier that wins a rendezvous hash over the map's members. It stores their alerts as a *checkpoint*, beside the tenant's logs.

| Event | What happens |
| --- | --- |
| A querier joins, leaves or fails | Only its share of the rules moves. The new evaluator goes on from the checkpoint and evaluates the times that were missed, so `for` counts on. After an hour with no checkpoint, a rule starts afresh. |
| A node fails after it has sent an alert, and before its checkpoint | The next evaluator asks the Alertmanagers for the alerts of that name, and resolves those that no rule finds. If none answers, such an alert lapses. An end is sent only after its checkpoint. |
| Two nodes evaluate one rule for a moment | They write the same series at the same times, which are stored once. |
| Queries are overloaded | Rules go first. One that is refused is tried again. After four refusals it shows the error, and its alerts stay as they are. |
| A rule takes longer than its interval | It skips times, which count in `treering_rule_group_times_missed_total`. |
| An object is missing or damaged | Rules that need it show the error. If a checkpoint lies in it, its rules go on without one after 20 s, and log that. |

A rule whose newest checkpoint is two intervals and 30 s old shows as `unknown`. Each wait for the cluster counts in `treering_rule_group_waits_total`.

## Cost

Samples and checkpoints travel in the writers' logs, with all other records, so on a busy cluster they take no request of their own. An idle cluster
with any rule makes a PUT every 2 s for the watermark, which is $6.50 a month however many nodes it has, and up to three for each evaluation of a group.
Beyond that, each querier makes one GET every 10 s and one LIST every 5 minutes,
which is $0.15 a month. A change costs two PUTs for a group, and at most 33 for a file, and one more for each object that is new.
