# Which of two replicas' readings came first

## The problem

[Reading a pair by windows](ha-by-window.md) left three sets of rules for a counter at a switch. `join` moved readings up or down within a window, `redo_switches` did that for a subquery of a plain selector,
and `Hold` repeated readings under other subqueries. Each guessed in its own way whether a fall was a reset, and seven outside scripts showed a wrong guess. All of them need one fact:
which of two readings was taken from the target first.

## The rule

One replica's readings are in a known order. Two replicas' can be interleaved in any way that keeps both orders and moves no reading past one that is dated over 200 s away.
`order.rs` takes the interleaving in which the counter grew least, which is what PromQL assumes between any two samples. It is a small dynamic program over the readings beside resets, gaps and ends.

| Refinement | Without it |
| --- | --- |
| Dates that show no fall are believed, and no order may have more resets than the dates | A burst in a handover, from 25 to 5,000, is explained away as a reset |
| A reset costs 200 s of the counter's pace | A young counter, at 10 in one replica and 100 in the other, gets a reset in place of a rise |
| A reset where a replica was watching costs all that it must have grown back | Two short lives of a target are folded into one |
| Dates are believed if both saw one rise at one time, and neither denies a fall | A sawtooth's period is taken for a lag, as in 0.4.0 |

Three readers use it. A window leaves out older readings, and dates the rest by its first run's clock. An instant selector repeats the newest reading that it has shown. Remote reads, and range functions under a counter's
subquery, get one fixed series (`merge.rs`).

## Options that lost

| Option | Verdict |
| --- | --- |
| One constant shift that gives the fewest falls | On paper: scrapes at nearly one instant are out of order in both directions, so no shift fits, and one wrong pair adds the whole counter |
| Fewest falls, in any interleaving | On paper: 5,000, 5,015 and then 10, 25 become a rise of 5,005 |
| Leave out older readings, but keep the dates | On paper: a steady rate dips by the skew's share of the window |
| Let an instant selector hold a reading from before its lookback | Built and undone. Margins are read only once two replicas are in sight, so the answer depended on how files were cut. `a_step_is_the_same_in_every_range_layout_and_cached_result` caught it with 150 seeds |

## What the model shows

`no_growth_counts_twice_however_the_clocks_differ` compares each pair with one Prometheus that has all its scrapes, rightly dated. An early version with no filter on restarts failed for 2 of 4,000 seeds: an increase 15% high, and 7 resets for 6. Both had
wrong clocks, failed scrapes, and a target that restarted again within 200 s. That has [a rule of its own](ha-crash-loops.md).

`a_switch_is_never_taken_for_a_reset` had bounded resets by those that the replicas saw themselves. That bound was [the bug](bugs/ha-restart-in-handover-loses-increase.md), so it is now the target's true restarts.
That test and the one of plain subqueries need a raw series that steps back, to show that they try something, and now take it from `hits`, which is not named like a counter.
With `PAIRS=1500`, one seed misses that test's lower bound on `increase`, 1,585 s for 1,622. By the clock of the window's first replica nobody reached the target in its last 220 s, so the answer is that one Prometheus's. The bound was left as it is.

## What the outside test of this change found

| Find | Mend |
| --- | --- |
| After one rolling restart, a graph of `increase(x[6h])` over 300 pairs took 16 s of CPU on a development build, where the released one took 0.9. Each window ordered the same switch anew | A switch is ordered once for all windows that see all around it. Only the outside script times this |
| With right clocks, a gauge named `queue_count` that fell in a handover showed its old value for 150 s | A name is not enough: the series must rise at most scrapes, or a replica must deny the fall. `and_so_does_one_that_falls_only_in_a_handover` |
| During an upgrade, an old querier's `increase(x[10m:15s])` was 170 times too high, since it relied on the worker's `redo_switches` | The worker reads such a task as a counter's. `a_plain_selector_under_an_old_nodes_subquery_is_read_as_a_counter` |
| Three bugs from [hiding the list of replica labels](bugs/replica-list-label-shows.md) | That was undone |

## Cost

A pair's `rate` reads 200 s more on each side, and its instant selector 5 minutes ahead where it read one. So cached results and recorded samples of pairs are checked again for that long. A subquery of a plain selector under `rate` reads
10 minutes further back and uses no summaries, for any series. None of this was timed. A task has one more byte, which 0.5.0 ignores.

**Since 0.7.0** [dates are believed unless a skew is proven](ha-right-clocks.md), and the rules above are gone.
