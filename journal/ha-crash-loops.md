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
- A subquery has an extra reset in 6 of the 2,380 worlds, where it had 81, and its increase is over 100 s of growth too high in 2. Each step there decides alone, from a bounded history.
  Four of the six scrape every 10 minutes. With right clocks 2 of 1,929 crash loops have that fault, as before. In the one that scrapes every 15 s, a selector went back to a reading 110 s old,
  probably because a replica missed a restart in a gap, and so seemed to deny a fall. Ignoring gaps of over 200 s as witnesses changed nothing. Two tests named `known_issue_a_subquery_counts_each_restart_once_…` are expected to fail.
- Remote reads, and range functions under a counter's subquery, read the fixed series of `merge.rs`, which was not changed.

## Tests

`no_growth_counts_twice_however_the_clocks_differ` has lost its filter on restarts, and `no_growth_counts_twice_in_a_crash_loop_that_is_quicker_than_the_skew` was expected to fail. Both failed before.
`a_crash_loop_counts_no_growth_twice_and_loses_little` has the second kind of world, whose seed 279 counted too much before, and bounds what is lost. `a_subquery_of_a_crash_loop_counts_each_restart_once_under_wrong_clocks` asks those with a skew, and scrapes of up to a minute.
`a_switch_is_never_taken_for_a_reset` now bounds each window's resets by those of one Prometheus, and no longer by the true restarts.

The cost was not timed. A switch in a crash loop tries up to 81 skews, once for all steps.
