# Leads on rules, checked

| Lead | Outcome |
| --- | --- |
| `for` counts across skipped time | It does, once a group is over 60 intervals behind. Prometheus's does too across failed or missed evaluations, though not across its own downtime. Not counting the gap would delay every alert whose condition held through an outage, so it stays. |
| A paused former evaluator checkpoints old state | By the code, it cannot have the last word: a checkpoint is [dated before the node asks whether the group is its own](bugs/stale-word-resolves-firing-alert.md). No test aims at that moment. |
| A batch that Alertmanager always rejects starves later ones | By the code, one that is refused as invalid is dropped, and any other goes to the back of its queue. |
| Rules are edited during a rolling upgrade from 0.3.0 | Run twice on three real nodes with a real Alertmanager, with six edits through nodes of both versions, 3 s or 20 s apart. No alert that held was resolved, and no recorded series had a hole. Some groups that were deleted meanwhile were never ended: of 18, the alerts of 5 and 0 were left to lapse, and the series of 7 and 3 to go stale. That was not traced. A node of 0.3.0 keeps no deleted groups in the objects that it writes, and no series in its checkpoints. |
