# A pair with right clocks is exact

## The problem

0.6.0 guessed from names and shapes whether a pair's series was a counter, and from single falls whether a clock was wrong. But any samples fit right clocks, since any fall can be a restart.
So each guess was wrong for some sound pair. Outside tests showed a gauge that [lost 270 s](bugs/gauge-named-count-loses-minutes.md), a counter that [lost minutes at a restart](bugs/right-clocks-lose-samples-at-restart.md),
and an increase that was [a tenth of either replica's](bugs/right-clocks-get-an-invented-skew.md).

What must hold: with right clocks, an answer is PromQL's over one replica, or over the splice by dates. Within that, be as good under a skew as possible.

The guard is `pairs::exact`. The series `source` has its replica's number for a value, so only dates can decide what a reader gets of it. Seven other shapes must follow those dates in listings, graphs, functions,
subqueries and remote reads, through outages, slow and failed scrapes, restarts and crash loops. All seven of its tests failed on the old code, three of them at the first seed.

## The options

All three choose samples by dates alone. They differ only for `rate`, `increase`, `irate` and `resets`.

- **A. The check.** If a step across a switch grows more than each replica's own samples around it, a range reads the fullest replica alone.
- **B. The check, and 0.6.0's order** of least growth for a range whose readings prove a skew.
- **C. The check, and a measured skew** under the same proof. The range is chosen again with each replica's dates moved by it. The fixed series leaves out what it shows to be out of order. B was given that fixed series too.

An outside model has 900 pairs with right clocks, and 900 with each clock up to 90 s wrong. Scrapes are 5 to 60 s apart, both replicas have outages, and targets restart. Real nodes were asked eight windows of each.

| Wrong clocks, of 7,200 windows | 0.6.0 | A | B | **C** |
| --- | --- | --- | --- | --- |
| A range: over twice the true increase | 0 | 11 | 7 | **7** |
| A range: 10% off | 18 | 62 | 20 | **12** |
| A range: an extra reset | 0 | 94 | 29 | **29** |
| A subquery: over twice the true increase | 0 | 1,502 | 53 | **53** |
| A subquery: 10% off | 105 | 791 | 110 | **110** |
| A subquery: an extra reset | 0 | 2,262 | 130 | **130** |
| Lines of code | 1,816 | | 490 more than C | **1,420** |

A is too dear: a subquery adds the whole counter at most switches. B and C miss the same cases, since the proof decides those, and C is smaller and more accurate. A and B are in `experiments/ha-pairs/designs.patch`.

| Right clocks | 0.6.0 | C |
| --- | --- | --- |
| `increase` differs from PromQL's over the window's own listing, of 17,583 | 134 | 0 |
| A counter's graph differs from that of the same samples under a gauge's name, of 600 pairs | 4 | 0 |
| `resets` differs from the model's splice, of 7,200 | 7 | 8 |

Each of the 8 equals the resets of the window's own listing. The model fills holes a little differently.

## The proof

A skew is proven by four scrapes in a row in which neither replica misses one or sees a fall, and each of one's readings is below what the other had read a whole interval before. The interval allows for slow scrapes.
Then each skew is tried that dates some rise alike in both. The one with the fewest falls is taken, if no reading contradicts its date under it.

| Scrapes in the proof | Extra resets in subqueries, in a trial build | `increase` of random numbers from 0 to 10, with right clocks |
| --- | --- | --- |
| 2 | 98 | Not run |
| 3 | 137 | Dated anew at seed 623, and at seed 308 without the last condition |
| **4** | 194 | Never, in 3,000 seeds |

Scrapes of a minute seldom had four in the 400 s before a switch, since an outage lay there. Looking back 20 minutes where the near readings prove nothing took the 194 to 129.
The near ones go first because a replica that moves to another machine gets another clock.

**One history with right clocks still passes the proof:** a target that restarts once in every scrape interval, with no failed scrape, so that each replica meets it a little older each time. Those are the samples of a skewed pair, so no proof can exclude it.
It showed in 6 of 3,000 fresh seeds, each time as `increase` or `resets` of a sawtooth of 51 to 59 s that was scraped every 60 s. Only A is exact there.

## Wrong guesses

- That the check is harmless with right clocks. A replica that was away across a restart has grown little by its own samples, so it denied a true rise, and the increase was 40% low. Now some replica must have seen no restart there.
- That any step which grows too much should fall back. Under a skew of 20 s, the fullest replica alone lacked the window's end, so its rate sank at every step, where the splice was 7% high. A rise is now denied only beside a restart.
- That a filler can always keep half an interval from its neighbours. With scrapes of a minute that leaves holes of 90 s, so slow scrapes keep an eighth.
- That the fixed series could drop only fillers, and never the first replica's samples. A filler would then depend on a replica that returns minutes later, which an instant query does not have in sight. Rejected on paper.
- That the fixed series can go by dates alone. One slow scrape would add a whole counter to a subquery, with right clocks. It leaves out a lower reading within one interval of a switch, if the replicas deny the fall.
  A young counter's true restart can look the same, so this is a second place where right clocks can lose a sample. The guard bounds it at one in 1,000.

## What was lost against 0.6.0

All of it needs wrong clocks. `pairs::undecidable` builds two histories with equal samples for each kind.

| Case | Now |
| --- | --- |
| The replicas do not overlap near a switch | A step back is a restart, and adds the whole counter |
| A skew of under two intervals | It is not corrected. A rate is off by the skew's share of the window, or is the fullest replica's, which was 41% low in a handover with one minute of overlap |
| A crash loop | In a trial build, a remote read counted a restart twice in 38 of 200 skewed crash loops, and a subquery in 76 of 500. 0.6.0 did in none |
| A raw counter | Its graph, listing or copy steps back at a switch |
| A change of labels under a skew of over a minute | Both series show between the two markers |

A failed scrape still hides a series until the other replica's next sample arrives. The replica's `up` would not settle it: it can come in a later request, be dropped by relabelling, or be 0 for a target that has truly gone.

## Cost

`experiments/ha-pairs/cost.py`, with 400 series and 5 queries a round. Each figure is a node's CPU in ms, the median of three rounds taken in turn, for development builds on a busy machine. In a flaky pair, each replica misses a scrape every 4 minutes.

| Series | Query | Before | After |
| --- | --- | --- | --- |
| Healthy pairs | `sum(rate(x[5m]))`, instant | 7.1 | 7.1 |
| | The same at 241 steps | 13.3 | 12.5 |
| | `sum(x)` at 241 steps | 68 | 23 |
| | `sum(rate(x[10m:15s]))`, instant | 26 | 30 |
| Each replica restarted once | `sum(rate(x[5m]))` at 241 steps | 306 | 33 |
| | `sum(rate(x[1h]))` at 241 steps | 892 | 212 |
| | `sum(x)` at 241 steps | 165 | 21 |
| Flaky pairs | `sum(rate(x[5m]))`, instant | 6.0 | 7.7 |
| | The same at 241 steps | 98 | 195 |
| | `sum(rate(x[1h]))` at 241 steps | 419 | 868 |
| | `sum(rate(x[10m:15s]))`, instant | 92 | 22 |

Flaky pairs cost twice as much, since their short holes are now filled. At first they cost 612 and 5,308 ms, because every window checked every switch. Now no check runs where the dates show no fall, which changed none of the model's counts.
Such windows are also decoded in full where summaries served, which was not timed. A counter's subquery or remote read of a pair looks 25 minutes back, where it looked 10 to 13.

**The check and the proof were then replaced:** see [a counter's pace](ha-pace.md).
