# A source that was being refused could take its series at a cutover or takeover

It needs [rules that give two series the same labels](dropped-label-merges-counters.md), so that one sender is getting `collision` already.

**How it showed.** One counter is stored at 7, and another at 900 is refused. After a cutover the second comes first: 901 is stored, and the first is refused from then on. The stored series has one false step, of 894.
So it went after an opening that did not find the stored source's last sample in the 16 newest files. A follower's takeover kept the series.

**Cause.** A source holds its series until its stale marker, or for five minutes after its last sample. The table then knew neither. An opening has only a bound on that time,
and a seed has it to four minutes, as of some moment before the cutover.

## Options

| Option | Verdict |
| --- | --- |
| Take the bound for the last sample | It cannot tell a rival from a successor. A pod that replaces another near a cutover would have minutes of good samples refused for good |
| A flag in the seed for a contested series | Refusals are not stored, so a takeover loses it. Seeds can also be late, or find no room |
| Forward stale markers to the next epoch as seeds | The same hole for seeds that are missing |
| Defer a new source until the holder is heard of | Prometheus blocks a whole shard on a 503, for up to five minutes if the holder has ended |
| Let a query treat a change of source as a gap | Every reader, kept sum and cached result would need sources, and the first source would still be the one refused |
| Leave it, since Prometheus is worse | That was the first verdict |
| **Ask whoever has the holder's last sample** | Built |

None but the last was built. The first verdict overrated its cost, by assuming that every relabelled series would have to ask. A rival is never seeded, so it always takes the trip in which an owner asks for labels. Only that trip needs the question.

## The fix

**After an opening,** a table that meets two sources of one series reads the last sample of each that it has not met, once (`table/unmet.rs`). It keeps those beside the series' state. Lowering the bound itself was rejected, since the search for repeats rests on it.

**After a cutover,** the gateway sends a part that is to get labels to the earlier epochs first, as a question (`gateway/rivals.rs`). Those tables judge the rows with the code that judges writes, and store nothing. That happens only for a tenant whose rules change labels, and for rows in an epoch's first five minutes.

**A wrong turn, on paper.** The gateway could refuse what the old epoch refuses. But the holder's stale marker may lie in the new epoch, or in a short one between, and its successor would be kept out for five minutes.
So the verdicts go from each epoch to the next with the part, and a table overrules them once any source of that series has a sample in it.

**Seeds needed two changes.** A source that once had the series is seeded too, and so would come with no labels. One that has been succeeded is no longer seeded, and a table that has two seeded sources asks for labels.
`SUPERSEDED` seemed to say which was succeeded, and the test showed that it does not: that place passes on only at the next tick.

## What a comparison found

The cases above were chosen by hand. `cutovers_and_takeovers_change_no_verdict` plays random histories of three sources against one undisturbed table, and compares each verdict. It found two more causes, both of which refused a good successor for up to five minutes.

| Code | Histories with another verdict |
| --- | --- |
| Neither files nor earlier epochs are asked | 185 of 200 |
| Both are | 3 of 200 |
| A rival of which the files have no sample excludes nobody. One that was only seeded had been judged by the opening's bound | 64 of 3,000, which is no clear gain by itself |
| A sample that comes after the opening, but is dated before its bound, counts as the last. It had made the bound pass for a sample, and hidden a stale marker | 0 of 20,000 fresh ones, in which other senders are also up to 90 s ahead |

The comparison sends samples in the order of their times, and seeds all of an epoch's series or none.
On three real nodes, 60 series had three live sources each, through three cutovers, three kills of one node and three of all. None of them changed its source in 7,250 stored samples, in one run.

## Costs

Two nodes shared three busy cores with a store at 20 to 200 ms. Eight senders of a tenant with `drop_labels` sent requests of 2,000 series, of which 20 were new. Rounds of 200 requests alternated between the two dates, three times each after a first.

| The samples' date | Acknowledgment, p50 | CPU of both nodes for a request |
| --- | --- | --- |
| Over five minutes after a cutover | 267 to 284 ms | 10.0 to 10.5 ms |
| Within five minutes | 460 to 478 ms | 13.8 to 15.5 ms |

**A wrong guess** was that a question needs no PUT. Like a repeat, it waits for a slot of the old owner's log, which proves that this owner has not been replaced. That stays, since a replaced owner's verdict could give the series away.
The standby's word would be a quicker proof, and was not built. Asking only about the rows whose labels are wanted sends a hundredth of the rows here, but showed no clear gain in CPU.

A request also waits while that owner is away, and wakes a dormant database. Tenants with no such rules, and requests with no new series, ask nothing.

## What is left

- A source whose first samples lie just before a cutover holds the series only once the new epoch can know of it. Another that is stored there first keeps it: one that was seeded before it was succeeded, or one whose request overtook the first's.
  That is one more succession, with its false step, which Prometheus has at every scrape. The manual says so.
- If the holder's last sample is in a lost file, only the bound is known.

**Prometheus.** Version 2.42 scraped two targets every 2 s, with counters near 10 and 900 that each rose by 1, and `labeldrop` of `instance`. It stored 902, 10, 903, 11 and so on in one series, and logged no warning.
`increase` over 12 s gave 4,868, where the two counters had grown by 12. So it also merges series that are too far apart in time to collide here.
A second check, with 2.34, stored 10, 904, 11, 905 and so on, also with no warning, and gave 5,616 for 12. No Prometheus 3 was at hand.

**Tests.** `a_series_keeps_its_source_at_a_takeover` and `a_series_keeps_its_source_at_a_cutover_whatever_was_seeded` have the cases that were expected to fail. `a_successor_is_not_held_up_by_a_cutover` and `…_by_a_takeover_that_misses_the_last_sample`
guard against the first option. `a_refused_counter_stays_refused_after_a_cutover_until_the_stored_one_ends` runs on two real nodes. All five fail if neither files nor earlier epochs are asked.
