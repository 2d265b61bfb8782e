# What a counter's pace tells of a switch

## The problem

[The first exact reading of pairs](ha-right-clocks.md) was neither exact nor good under a skew. Its guard allowed any one replica's answer, so it missed that [a slow scrape halved an increase](bugs/slow-scrape-halves-a-pairs-increase.md).
It also took the splice from the product itself. And twelve tests under a skew, which 0.6.0 had passed, were expected to fail.

## The guard first

`pairs::oracle` knows from the model when each scrape truly read its target. It checks that a listing is one replica's scrapes with only its holes filled. A counter's function must then give PromQL's answer over that listing,
less only readings that truly were out of order. It knows nothing of the product's criteria. Of 600 seeds with right clocks, 201 failed in a range and 58 in the fixed series. Three of the 201 were a bound of the oracle's own, which was too tight.

## Evidence other than the counter

| Source | Verdict |
| --- | --- |
| When samples arrived | It is not stored. A file's time changes with each flush and compaction, and a slow queue looks like a slow clock. |
| The replica's other series | `up` and `scrape_duration_seconds` are dated by the same clock. Other counters can lie in other databases, and taking those of the same query would make an answer depend on its selector. |
| Stale markers | Two replicas can lose a target at different times. |
| The scrapes' phases | Prometheus derives them from a hash. |

None was built. So only values are left, and they prove nothing: any fall can be a restart. The question is which history a reader should refuse to believe.

## The rule

A restart cannot end at any count. The counter must have got there from its start, at about the pace that the replicas have seen (`readings.rs`). That separates the two harms.
A false restart adds its count, so it hurts when that is high, which is just when the pace rules it out. A true restart is hard to see only while the count is low, and is then believed.

- **A step** that the pace does not allow is left out if the opposite order fits. Beyond one interval, a replica must also deny it (`switch.rs`).
- **A skew** is shown by one such step, or by several falls that one skew explains together (`skew.rs`). The second is what a crash loop has, whose counts stay low.
- No range falls back to one replica.

## What each part gave

Each cell counts the seeds that fail. The first two columns have right clocks.

| Build | Ranges, of 600 | Fixed series, of 600 | Skew: ranges, of 200 | Crash loops: ranges, of 400 | Subqueries, of 400 | Remote reads, of 200 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 201 | 58 | 11 | 5 | 48 | 36 |
| The pace for steps, and the old proof of four scrapes | 15 | 16 | 12 | 37 | 41 | 32 |
| One impossible step shows a skew too | 15 | 16 | 10 | 34 | 21 | 21 |
| The old proof is dropped | 15 | 16 | 10 | 35 | 23 | 22 |
| Four falls that one skew explains | 29 | 30 | 3 | 10 | 7 | 3 |
| The pace has a margin of two | 25 | 22 | 5 | 11 | 6 | 3 |
| Two falls, and not four | 60 | 51 | 5 | 13 | 6 | 2 |
| Four, with 8 readings in agreement (1,200 seeds) | 13 | 13 | 5 | 13 | 8 | 6 |
| With 16 (1,200 seeds) | 2 | 4 | 5 | 13 | 10 | 7 |
| **Every replica is measured, by way of a third if need be** | **0** | **1** | **1** | **3** | **11** | **9** |

From the row with 8 readings on, the guard leaves out the one sawtooth below, and the last rows each had small mends beside the one that they name. The thresholds were chosen on these seeds.
Of 2,400 fresh ones, 5 fail. Four are `increase` of random numbers, and one is a slow scrape of a count that the pace allows, which is PromQL's answer over the listing.

The outside model, with real nodes and clocks up to 180 s apart:

| Of 7,200 windows | 0.6.0 | Before | After |
| --- | --- | --- | --- |
| A range: over twice the true increase | 0 | 7 | 8 |
| A range: an extra reset | 0 | 29 | 29 |
| A range: 10% off | 18 | 12 | 11 |
| A subquery: over twice the true increase | 0 | 53 | 15 |
| A subquery: an extra reset | 0 | 130 | 76 |
| A subquery: 10% off | 105 | 110 | 99 |

In all 8 the replicas had not overlapped for 20 minutes before the switch, or ever. With right clocks, its counts are unchanged.

## Wrong guesses

- That the best skew needs only to contradict no reading. It can part the replicas so far that none is compared, and random numbers then fit. Hence the readings in agreement.
- That only the earlier scrape of two can be slow. A later one that reads just after a restart made a sawtooth's period pass for a skew.
- That a count after a restart shows how high a restart can end. After an outage it has had minutes to grow, and hid a slow scrape. What the rise explains is now taken off.
- That a series' first minute shows its pace. A counter that starts at a million restarted there, and the restart was left out.
- That eight rises from anywhere will find a skew. In an overlap of a minute, none of them was shared.

## What cannot be won

`pairs::undecidable` builds two histories with the same samples for each kind. The seeds that still fail are named in their tests. Most were traced to the first two kinds, and none has a second history of its own.

| With wrong clocks | With right clocks | Answer |
| --- | --- | --- |
| No overlap, and a step back | A restart from a checkpoint | By the dates |
| A young counter steps back | It restarts again | By the dates |
| A skew of 20 s, and an overlap of a minute | Scrapes of 14 s, of a counter that grows unevenly | By the dates |
| A counter that is listed or graphed | A gauge | By the dates |
| Any steady counter under any steady skew | A target that restarts between any two scrapes, of which none fails | **As a skew** |

The last breaks the rule that right clocks win. Keeping it would add the whole counter, or lose hours, in every long window of a skewed pair. The twin gets the rate that each of its replicas sees.
With scrapes 10 minutes apart, the evidence has two or three steps, so a true restart can still be left out: `known_issue_so_does_one_between_scrapes_that_are_slower_than_the_lookback`.

## Cost

`experiments/ha-pairs/cost.py` with 400 series shows no change beyond its noise, but for [the mean step](bugs/pair-fills-one-scrape-twice.md). Its pairs have right clocks and no restarts. Skewed ones were not timed.
