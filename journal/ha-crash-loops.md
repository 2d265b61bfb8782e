# A pair with wrong clocks, whose target keeps restarting

## The problem

[The order of two replicas' readings](ha-order.md) is the interleaving in which the counter grew least. In a crash loop that can pair one replica's life of the target with a different life in the other, since
an interleaving may use another skew at every restart. In the first case found, skews of 32, -40 and -53 s explain the readings with one restart fewer than the true 127 s, and `increase` was 15% high. The model had left such targets out.

## The options

Each ran on the model's 2,000 seeds with wrong clocks, and was compared over the whole run with one Prometheus that has all the scrapes, rightly dated. In 446 of the usual worlds the target restarts at least twice.
In 1,934 others it restarts every 20 s to 6 minutes. Each cell has the two counts.

| Option | More resets than the truth | `increase` over 10% low | More resets in a subquery |
| --- | --- | --- | --- |
| The least growth, as it was | 1, 4 | 9, 149 | 10, 71 |
| Near two restarts, a window leaves out the first 200 s after a switch | 0, 1 | 64, 412 | 10, 71 |
| And an instant selector waits as long | 0, 1 | 64, 412 | 2, 17 |
| The same, but in `is_older`, for all readers | 0, 1 | 67, 426 | 85, 220 |
| The least growth under one skew, give or take 20 s, with the fewest restarts that a watching replica missed | 0, 27 | 6, 64 | Not run |
| The same, and readings are left out where both orders fit | 0, 2 | 14, 208 | Not run |
| Leave out readings up to the largest skew that fits all readings | 1, 1 | 12, 123 | 3, 2 |
| The same, and also those that the least growth leaves out | 0, 1 | 15, 181 | 2, 13 |
| **The same, but that second guard is for windows alone** | 0, 1 | 15, 181 | 2, 4 |

The chosen one, in `skew.rs`, tries skews 5 s apart from the largest down. It takes the first under which each reading lies between the other replica's just before and after it. The true skew fits, so nothing
that is kept can be older than what came before. It runs only if a replica saw two restarts within minutes of the switch and the dates contradict themselves, so pairs with right clocks hardly meet it.

Reading one replica for the whole window was rejected on paper. Where a replica is replaced by one of another name, that loses half the window.

## Wrong guesses

- That leaving out 200 s is safe, and so good enough. It mends 4 answers and spoils over 300.
- That the true order never has a restart which a watching replica missed. After a life of 2 s the counter grows back by the next scrape. Two options then rejected the truth, and added the whole counter,
  10^9, to an increase. So a step that may hide a restart is no evidence, and the least growth stays as a second guard.
- That the second guard suits a selector too. Its verdict changes from step to step, so the selector went back and forth between two readings.
- That a selector can simply repeat the other replica's last reading. After two quick switches that reading was never shown, and showing it steps the counter back. `Holder` now traces what was shown.

## What is left

- In the one window that still counts too much, the skew matches the rhythm of the restarts, so that the samples fit right clocks too. No rule can tell those apart.
- So it is for a subquery and a remote read, after [the fourth attempt](#only-where-right-clocks-fit).

## Subqueries again

The first attempt left an extra reset in 6 of 2,380 worlds for a subquery of a selector. Range functions under a counter's subquery read the fixed series of `merge.rs`, which it had not changed.
Asking `resets(last_over_time(hits[2m])[…])` showed that those were far worse: 25 of 1,000 crash loops. Printing each step of the two known seeds gave two more causes.

| Cause | Mend |
| --- | --- |
| Seed 558, with right clocks. A replica was away for 105 s and missed a restart, reading 6 and then 7. That denied the other's fall, so the dates were distrusted, and the least growth paired two lives that were 150 s apart | A step of over a minute is no witness against the clocks if the counter could have grown back in it. The first attempt had tried 200 s |
| Seed 3265. Two replicas both missed a restart, and only the third saw the crash loop | All replicas' readings say whether there is a crash loop, and whether the dates are wrong |
| The fixed series went by the least growth alone | The skew's bound applies there too |

| The fixed series, over 1,000 crash loops with 11,909 restarts | Worlds with an extra reset | Restarts that show |
| --- | --- | --- |
| Without the bound | 25 | 10,426 |
| The bound hides what follows a filler | 0 | 9,686 |
| **The bound also drops a filler of a short hole** | 0 | 9,968 |

So it costs 4% of the restarts, with their growth, in worlds of which half have wrong clocks. The figures are from trial builds, which differed in the rule for witnesses.
Discounting witnesses of over a minute everywhere, and not only where the clocks are judged, broke two worlds that scrape once a minute.

Counting the history back from the chosen sample, and not from the step, mended seed 2171 but broke three others of the first 4,000, so it was undone. It had 8 wrong worlds in 8,100.
A cure needs each step to know what the last one showed, and a step's answer must not depend on where its query began.

## One fixed series

| Change | Gain |
| --- | --- |
| A remote read whose hints name `rate`, `irate`, `increase` or `resets` is a counter's. I had overlooked that Prometheus sends the function | Of 400 crash loops, 145 had an extra reset. Now none of 4,000 has |
| A selector under a counter's subquery reads the fixed series, as range functions there did. `Holder` serves it only where that has nothing within the lookback | Mends seed 2171, since a fixed series cannot go back and forth |
| `is_misdated` takes its past from the earlier of the two readings | Mends seed 3039. A lone reading fitted two lives, and the evidence against one of them slid out of reach for the third sample after it |

That left none of the first 4,100 seeds wrong, which proved little, since the mends were made for them. Of 8,000 fresh ones, 6 are wrong: 6591, 7241, 7603, 10199, 10977 and 11863.
Without the second change, 7 of those 8,000 are. So for subqueries the gain is small, and the rate is much as it was. The selector shows as many restarts as before, to 0.1%.

In 7603 and 10199 a replica returns for two scrapes, and no replica falls twice within the evidence, so the skew's bound does not apply and the least growth decides alone.
Applying the bound to the fixed series near a single restart mended those two, but not the other four, and 4 of the next 8,000 fresh seeds were wrong (12639, 18791, 18933 and 18939). That is no clear gain, so it was undone.
Those eight were not traced. Six of them scrape every 30 s.

## Only where right clocks fit

The third attempt had traced few of its wrong seeds. The fourth sorted them by one question: do right clocks explain the readings where the answer went back? They do if each fall that the dates show ends as low as a restart's, and no replica that was watching denies it.
Those cases are left, and the others had these causes.

| Cause | Mend |
| --- | --- |
| The skew's bound needed two restarts | For the fixed series one will do. A window keeps the old rule |
| Wrong dates were noticed only if a replica denied a fall. Both may see a true restart next | A fall that ends too high for a restart contradicts the dates too |
| A subquery showed hidden readings once the last good one had left the lookback | The readings that it hides keep it within the lookback |
| A remote read with no function took a crash loop for a gauge | A counter's name will do, if the dates are wrong and every fall can be a restart |
| A remote read gives a sample where an ended series returns. Two such in a row were not compared with each other | Each is compared with the last |

The first four were measured only together. Before them, seed 7603 failed, and so did over 60 of the first 220 seeds in a read by name.

| Fresh seeds | Code | An extra reset where right clocks do not fit | Where they do: subquery, read by function, read by name |
| --- | --- | --- | --- |
| 12,000 | The first four mends | 2, both in a read by name | 3, 3, 10 |
| 16,000 others | All five | 0 | 1, 2, 8 |

Seeds that scrape less often than once a minute are skipped. The sorting is a test of the readings near the step back, and builds no second history for each seed.
`two_histories_of_a_crash_loop_store_the_same_samples` builds one such pair: the same samples, from three restarts under a skew of 105 s and from four under right clocks.
What the mends hide of a crash loop's growth was not measured again. The tests that bound it pass unchanged.

## Tests

`a_restart_counts_twice_only_where_the_readings_fit_right_clocks` is that search, with every seed that was once wrong. `PAIRS` and `FIRST_PAIR` choose others.

`no_growth_counts_twice_however_the_clocks_differ` has lost its filter on restarts, and `no_growth_counts_twice_in_a_crash_loop_that_is_quicker_than_the_skew` was expected to fail. Both failed before.
`a_crash_loop_counts_no_growth_twice_and_loses_little` has the second kind of world, whose seed 279 counted too much before, and bounds what is lost. `a_subquery_of_a_crash_loop_counts_each_restart_once_under_wrong_clocks` asks those with a skew, and scrapes of up to a minute.
`a_switch_is_never_taken_for_a_reset` now bounds each window's resets by those of one Prometheus, and no longer by the true restarts.
`a_range_function_under_a_subquery_counts_each_restart_of_a_crash_loop_once` fails without the bound, and the tests of seeds 558 and 3265 were expected failures.

The cost was not timed. A switch in a crash loop tries up to 81 skews, once for all steps.

**Since 0.7.0** [dates are believed unless a skew is proven](ha-right-clocks.md), and the rules above are gone.
