# An HA pair hid the second replica's only sample in a real gap

**Found by** the outside test of metrics, with its model of pairs. [The fix for slow scrapes](ha-slow-scrape-counts-twice.md) had caused it, so no release has it.

**How it showed.** The first replica scraped every 15 s and was away for 20 minutes. The second had one sample in that time, and its last before that was 50 minutes older.
No query showed it. With scrapes every five minutes, a missed one was also left unfilled in more phases than 0.3.0 left it.

**Cause.** The interval was measured on the second replica alone. Its own outages were taken for a slow scrape, and the first replica's samples then covered all within that time.

**Fix.** An interval over 200 s is at most the first replica's least step nearby that recurs, in either replica, and divides most steps of both. Up to five minutes, the edge of a gap is judged as in 0.3.0,
and a step of up to 315 s is no gap.

| Attempt | What failed |
| --- | --- |
| Every interval of up to five minutes counts as 200 s | With scrapes of 250 s, the second's newest sample showed until the first's next came |
| The lesser median, if any step is in both replicas | Stray samples beside ordinary scrapes shared the ordinary step, and stayed hidden |
| Any step that recurs | Two of a sparse pair's steps agreed by chance, in about one run of the model in three |

**Tests.** `lone::a_lone_sample_fills_a_gap_however_far_its_replicas_others_are`, `stray_samples_of_both_replicas_are_not_taken_for_slow_scrapes` and
`a_missed_scrape_of_five_minutes_is_filled` failed before the fix. `pairs::a_pair_that_scrapes_seldom_reads_as_its_first_replica_in_every_range` now asks for one more gap to be filled.

**Cost.** A pair that scrapes less often than every five minutes is interleaved where no step recurs: if the first replica has one sample, or if its steps vary by over 5 s.

**The limit.** A sample with no neighbour within five minutes is still hidden for 200 s after a value of the first replica and 100 s before one, as in 0.3.0.
Stray samples that happen to be evenly spaced read as slow scrapes. In 350 generated histories of three days, that hid 3 samples.

**No rule can show those.** A first replica has samples at 10,000 and 12,000 s, and the second at 10,900 and 12,900 s. They may be strays in an outage of both, and then all four should show.
Or the pair scraped every 2,000 s for a while, and showing all four counts it twice. The stored samples are the same, and a sample does not carry its interval. Matching on the replica label shows all.
`lone::known_issue_stray_samples_that_are_evenly_spaced_fill_a_gap` is expected to fail.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
