# An exemplar that was resent across a change of rules showed under both labels

**Found by** reading.

**How it showed.** A point had an exemplar dated 30 s after it. A rule then dropped `user`, and the request was sent again. `query_exemplars` gave the exemplar with `user` and without.

**Cause.** [New rules start after the newest stored sample](../relabelling-by-time.md). An exemplar is relabelled by its own time, but is stored as a line, which that search did not see. The fence and the wait covered it already.

**Fix.** The search also reads each database's account of its lines, if the cluster has any sample.

| Weighed | Verdict |
| --- | --- |
| Relabel an exemplar by its sample's time | Remote write can send it in another request than its sample |
| Search only exemplars | The account of changes has no tenants, and no list names all tenants for a query |
| Search lines even where there are no samples | Exact. But a cluster that has only logs, loads rules and then imports its metrics would get none of them relabelled. That is far likelier than what it cures |

**Cost.** A sender of lines with a fast clock now delays the start by its lead, as one of samples does, up to the horizon. A change asks each database twice.

## In a cluster with no samples

There the new rules hold for all times, so an exemplar that was stored with no sample still showed under both labels. The policy now keeps the former rules, with the end of the stored lines.
An exemplar from before that end is refused as `too_old` if the two sets of rules give it different labels. Samples are relabelled for all times, as before.

| Weighed | Verdict |
| --- | --- |
| Give such exemplars their former labels | A backfilled exemplar would keep a label that its series has lost, and that the operator may have dropped so that it is never stored |
| Store a hidden sample with each exemplar that has none | It must be durable first, which is a second round trip, and it does nothing for exemplars that are stored already |
| Have owners note exemplars in the account of samples | Exact. But replays and followers would have to parse each record's tenant, for a case that ends with the cluster's first sample |

**Cost.** A cluster that has only logs, loads rules and then gets a backlog of metrics refuses that backlog's relabelled exemplars. Imports carry none, and `--relabel-older` accepts them.

**Tests.** `an_exemplar_that_is_dated_after_every_sample_keeps_its_labels_when_it_is_resent` failed before the first fix, and `a_resent_exemplar_keeps_its_labels_in_a_cluster_that_has_no_samples` was an expected failure before the second.
`rules_hold_for_all_times_in_a_cluster_that_has_lines_but_no_samples` pins the backfill.
