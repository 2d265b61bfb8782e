# A source that is being refused can take its series at a cutover or takeover

**Not fixed,** and [stated in the manual](../../docs/tenants.md#dropping-and-relabelling), since Prometheus does the same at every scrape. It needs [rules that give two series the same labels](dropped-label-merges-counters.md), so that one sender is getting `collision` already.

**How it shows.** One counter is stored at 7, and another at 900 is refused. After a cutover the second comes first: 901 is stored, and the first is refused from then on. The stored series has one false step, of 894.

| After | The stored source |
| --- | --- |
| A takeover by a follower, or an opening that finds its last sample in the newest files | Keeps the series |
| An opening that does not. It reads at most 16 files, and fewer blocks of large ones | Can lose it |
| A cutover, even with the series seeded | Can lose it |

**Cause.** A source holds its series until its stale marker, or for five minutes after its last sample. The table then knows neither. An opening has only a bound on that time,
and a seed has it to four minutes, as of some moment before the cutover.

**Why the small fix is not sound.** The table could take the bound for the last sample, and refuse other sources for five minutes more. But it cannot tell a rival from a successor.
A pod that replaces another near a cutover, with its stale marker in the old epoch, would have minutes of good samples refused for good. That moves the harm from rules that are wrong to rules that are right.
Seeds are also sent only as far as there is room, so the hole would not close.

**What would fix it.** Before a series' first sample from a new source, look for other sources' samples in the five minutes before it. After an opening, that is a read of the database's own files, as for a late sample.
In an epoch's first five minutes, it is a question to the former epoch's owner, which no write asks today, and the write would wait while that owner is away.
Or a query could treat a change of source as a gap in a counter, which would also mend the step between a pod and its successor.

**Prometheus.** Version 2.42 scraped two targets every 2 s, with counters near 10 and 900 that each rose by 1, and `labeldrop` of `instance`. It stored 902, 10, 903, 11 and so on in one series, and logged no warning.
`increase` over 12 s gave 4,868, where the two counters had grown by 12. So it also merges series that are too far apart in time to collide here.
A second check, with 2.34, stored 10, 904, 11, 905 and so on, also with no warning, and gave 5,616 for 12. No Prometheus 3 was at hand.

**So it is milder than in Prometheus.** The reference has a false step at every scrape, in silence. Here there is one at a cutover, and one of the two senders is told of each refused sample, before and after.
A flag in the seed for a series that is contested was also weighed. It tells a rival from a successor, but refusals are not stored, so it would be lost at the very takeovers in question.

**Tests.** `one_source_is_still_refused_after_a_cutover` and `one_source_is_still_refused_after_a_takeover_that_misses_the_last_sample` check that the two never take turns.
`known_issue_a_series_keeps_its_source_at_a_cutover` and `known_issue_a_series_keeps_its_source_at_a_takeover_that_misses_its_last_sample` ask for the first source, and are expected to fail.
`a_series_keeps_its_source_at_a_takeover_that_meets_its_last_sample` has the table's first row.
