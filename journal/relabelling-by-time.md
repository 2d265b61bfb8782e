# Relabelling goes by record time

**Problem.** A sample is known by its stored labels. So [a retry across a change of rules](bugs/retry-across-drop-labels-doubles.md) counted twice. For the same reason owners could not fence
[a stale gateway](bugs/paused-gateway-ignores-new-drop-rules.md): one part would be stored, another refused, and the retry would double the first. Gateways instead checked their map by their own clock before each relabelled write,
which narrowed the window and did not close it.

## Options

| Option | Verdict |
| --- | --- |
| Look each sample up under the former rules | Reasoned. The former series lies in another database, and the look races with the first attempt. Every late write would pay for it |
| Start new rules at the horizon, as a cluster version does | Exact, and the first step of what was built. But a rule against a flood would wait two minutes. Worse, an operator who loads rules into a new cluster and then imports history would get none of it relabelled |
| The same, with the command waiting for the start | Reasoned. It keeps scripts right for live samples, but not for history |
| Each tenant's first write records the rules that it began with | Reasoned. Exact for new tenants, but every gateway pays a trip to the bucket for every tenant, with or without rules |
| **Start at the horizon, and then bring the start forward** | Built |

A start is right if no sample from then on was, or ever will be, stored under the former rules. The horizon is such a time with no further work. An earlier one needs three things:

1. Owners refuse parts that were decoded by earlier rules, and have finished those that they had accepted. An import's fence needs the same, so both use `drain_writes`.
2. Meanwhile, gateways store no sample whose labels the two sets of rules disagree on. The others go on.
3. The newest stored time is read from each database's account of its changes, which the result cache already keeps.

The wait of step 2 has to end if the command's node dies. So the second change of the policy is valid only up to a cluster time that the first names. A gateway whose map is later than that, and still names the first, knows that no second is coming. Nobody has to clean up.

**Drops act at once.** They change no identity. A sample is dropped if the current rules drop it, and otherwise gets the labels of its time. So the history keeps only `replace`, `labeldrop` and `labelkeep`.
A policy of an earlier release has a plain list, which is read as rules for all times.

**The newest sample is the cluster's, not the tenant's.** The block `limits` applies to tenants that no list names. `--relabel-older` serves a label that must not be stored even in late samples.
It is off because it brings the old fault back for whatever is resent.

## The times before the oldest sample

At first the former rules held for all earlier times, so [a backfill kept a dropped label](bugs/k18-dropped-label-is-stored-late.md), even [a new tenant's](bugs/import-ignores-rules-loaded-before-first-sample.md). Any time with no stored sample is as safe as the times after the newest, by the same three steps.

| Option | Verdict |
| --- | --- |
| Refuse late samples whose labels the rules would change | Reasoned. Senders drop what is refused, and a lagging one would lose all such series |
| Give a late sample its former labels only if that series exists | It is the look-up of the first table, with its race |
| The cluster's oldest record, from the databases' accounts of changes | Built, for the block `limits`. Alone it does nothing for a tenant that migrates after another |
| List the tenants that have samples, and name each in the policy | Reasoned. It reads every file of labels, and the policy would grow by thousands of entries |
| **Halve the times with look-ups, for each named tenant** | Built. The bound is right after every step, so a search that fails or runs out of time only leaves more to the former rules |

**A wrong first version** took all times before the bound. Look-ups show nothing below the floor, which a longer retention can lower again, so a resend of those samples would have doubled. A tenant's own range now begins at the floor, unless the cluster has nothing below it.

Still stored under former rules: a late sample between the tenant's oldest and newest, and one up to 2 s before the oldest, since a delta may be stored a second from its time.

## Costs, and what is not covered

- A change of labels takes two versions of the policy, and the affected requests get 503 between them. On three nodes with a store at 20 to 200 ms, in a development build, four changes took 7.2 to 8.2 s each.
  The longest wait was 4.4 to 4.6 s for affected senders, and 0.4 to 0.8 s for others. All 614 samples, each sent twice, counted once.
- A series that gets other labels shows under both for five minutes, as it did before. Stale markers for the former labels were weighed and not built: under a rule against a flood they would go on making its series. [They came later](what-a-sample-is-stored-as.md), as markers that make none.
- One sender with a fast clock delays the start for all tenants, by its lead.
- Former rules stay in the policy for the retention, once for each named tenant. Their patterns are now compiled at first use.
- An exemplar goes by its own time, so [the search covers lines too](bugs/resent-exemplar-shows-under-both-labels.md). In a cluster with no samples, an exemplar that may be a resend is refused.

## A map that is lost before its backup

A change took effect with the map, and its backup came after. Restoring the earlier backup brought back the former rules, or the later start, so a resend got other labels and counted twice.

| Option | Verdict |
| --- | --- |
| Write the backup first | Reasoned. If the map's write then fails, the backup has rules that never held, which is the same fault in reverse |
| After a restore, take up the newest policy in the bucket | Reasoned. It may be a proposal that lapsed, under which samples went on by the former rules |
| Each gateway writes the backup before it uses new rules | Reasoned. A write from every node, and a check at every start |
| Hold only the samples that the change affects | Reasoned. The policy would have to keep the rules of every version since the backup, to save other senders a second |
| **The map says which policies its backup lacks, and gateways hold the tenant's samples meanwhile** | Built. New epochs wait for the backup in the same way |

It costs one more write of the map for each of the two versions, and the tenant's samples wait for it, which is the second that the store wants between two writes. Other changes of the policy cost nothing.
If backups cannot be written, that tenant's samples get 503. `a_resend_counts_once_although_the_map_is_lost_before_its_backup_has_the_new_rules` loses each version in turn, and failed before.

## Tests

`every_sample_counts_once_through_random_changes_of_rules_resends_and_stale_gateways` simulates four nodes under random faults, with gateways cut off from the map, slots that take seconds, fast senders, and every request sent at least twice. It runs 20 seeds, and 300 more passed once.
`totals_stay_exact_through_random_changes_of_rules_and_resends` does the same for OTLP deltas and gauges, on the real decoder and tables.

Each safeguard was taken out in turn. The first seed of that simulation has 1,350 samples.

| Without | Result |
| --- | --- |
| Any history, so that rules hold for all times as they used to | 520 samples did not count once |
| The owners' fence | 93, and a stale gateway took lines that a rule drops |
| The gateway's check that its rules are still those it decoded by | 95 |
| The wait of affected samples | 21 |
| The coordinator's check of the horizon | The 20 seeds missed it. `rules_start_after_a_sample_that_took_the_horizon_further_while_they_were_being_stored` fails |
| The wait for owners' writes | They missed that too. `rules_start_after_a_sample_whose_slot_was_still_on_its_way` fails |
