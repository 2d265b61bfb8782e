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

## Costs and limits

- Such a part takes one more round trip, with no PUT, for each epoch in those five minutes. It waits while that owner is away, and wakes a dormant database. This was not timed.
- If a seeded source is succeeded so late that its successor's seed has not come by its own first sample in the new epoch, it is stored without a question. The series has then just changed its source in any case.
- If the holder's last sample is in a lost file, only the bound is known, as before.

**Prometheus.** Version 2.42 scraped two targets every 2 s, with counters near 10 and 900 that each rose by 1, and `labeldrop` of `instance`. It stored 902, 10, 903, 11 and so on in one series, and logged no warning.
`increase` over 12 s gave 4,868, where the two counters had grown by 12. So it also merges series that are too far apart in time to collide here.
A second check, with 2.34, stored 10, 904, 11, 905 and so on, also with no warning, and gave 5,616 for 12. No Prometheus 3 was at hand.

**Tests.** `a_series_keeps_its_source_at_a_takeover` and `a_series_keeps_its_source_at_a_cutover_whatever_was_seeded` have the cases that were expected to fail. `a_successor_is_not_held_up_by_a_cutover` and `…_by_a_takeover_that_misses_the_last_sample`
guard against the first option. `a_refused_counter_stays_refused_after_a_cutover_until_the_stored_one_ends` runs on two real nodes.
