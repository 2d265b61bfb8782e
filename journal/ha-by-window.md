# Reading an HA pair one window at a time

## The problem

0.4.0 made one series of a pair, sample by sample, and handed that to PromQL. PromQL takes any fall for a reset, so the merge had to keep a
lagging replica from stepping a counter back. It guessed from the values whether a series was a counter and how far a replica lagged. That took
735 lines and five rounds of fixes, and left five known issues. Two outside scripts showed more:

- A heap that is collected every two minutes fitted a lag that was not there. In 54 of 72 pairs with right clocks, the value shown was up to 189 s old.
- A version changed while one replica was down, and two minutes later both versions still showed.

It also read 10 minutes beyond each end of a query, and up to 50 hours for slow scrapes. So a lost file failed queries of new samples, and the
answer rested on the node's clock, which the result cache had to be told.

What must hold: nothing is guessed from the shape of values, a switch of replica is never a reset, no hole passes a minute while either replica has
samples, and a series that the only live replica has ended is ended.

## The options

`experiments/ha-pairs/compare.py 300` makes 300 pairs with right clocks, and 300 in which each clock is up to 90 s wrong. Each has an hour of scrapes of 1 to 60 s,
up to two outages and two stretches of failed scrapes for each replica, up to six restarts, and three label changes. It judges eight windows of each
against the model. The three options run in Python. 0.4.0 and the chosen design are real nodes, which were sent the same samples.

Each cell is the count with right clocks, and then with wrong ones.

| Fault (cases) | 0.4.0 | One replica for each window | Elected for a stretch of time | Filled, knowing the switches | **Chosen** |
| --- | --- | --- | --- | --- | --- |
| A hole of over a minute (4,800) | 13, 767 | 538, 816 | 614, 720 | 0, 0 | 2, 0 |
| `increase` is 10% off (1,282 and 1,380) | 0, 59 | 6, 16 | 34, 110 | 0, 34 | 0, 3 |
| `increase` is over twice the truth (2,400) | 0, 0 | 0, 0 | 0, 120 | 0, 0 | 0, 0 |
| More resets than restarts (2,400) | 0, 0 | 0, 0 | 0, 138 | 0, 58 | 0, 7 |
| A raw counter steps back (1,312) | 0, 0 | 0, 0 | 0, 66 | 0, 363 | 0, 149 |
| Two versions at once (3,600) | 12, 654 | 184, 608 | 20, 11 | 12, 662 | 11, 557 |
| Absent though a replica has it (2,883 and 3,411) | 0, 0 | 5, 32 | 59, 95 | 53, 1 | 0, 8 |

- **One replica for each window** never gives an answer that no Prometheus gave. But when each replica was down at some time in the window, as in a rolling
  restart, it leaves a hole.
- **An election** is the only option that keeps a label change right under a large skew, because all series switch together. But the elected replica's
  failed scrapes are not filled, and a series that only the other has is never shown. It also needs to know which series belong to one pair, and to keep
  a record of that. Told where its switches are, its 120 wild increases go and its 138 resets become 4. Its holes stay.
- **Filling everywhere** has no holes, but it switches at each missed scrape even where one replica has the whole window. Under skew each switch costs a little,
  and a restart is counted once for each replica. It also keeps the margins on both sides.

The chosen design is the first, falling back on the third: a window reads one replica if one missed no scrape, and else the fullest with its holes filled.
So the choice alone takes the filling's 34 and 58 to 3 and 7, and the filling alone takes 1,354 holes to 2. Those 2 are one window in which each replica had one
sample, which looks like a slow scrape. 0.4.0 has as many double versions with right clocks, since a replica that is restarted forgets to end its series.
The table is of settled data, so it does not show 0.4.0's minutes of doubling at the live edge.

## Across a switch

The first idea was to ignore a fall at a switch. That is not enough. If one replica has seen a restart and the other lags, the switch *rises*, from 5 back to a million.

| Rule for the step across a switch | Verdict |
| --- | --- |
| Nothing: add up each replica's stretches | Where a replica is replaced by one with another name, the minutes between them are lost, though clocks are right |
| The new replica's own step | A rare counter's one event is counted twice, or by a fraction |
| **The difference, but no more than either replica's own step around the switch** | Exact with right clocks |

Both bounds are needed. When the first replica comes back, its own step spans its whole gap, and bounds nothing. With 20,000 seeds the model found two more cases, which
400 had missed. The only witness may itself be reset just then, so an unbounded rise beside a reset counts as nothing. And a counter that has been moved down
can lie below the first reading after a reset, which hid the reset and lost 5% of an increase.

## Stale markers

A marker is the same for a failed scrape and for a label that changed. `bug-ha-label-change-overlaps.md` proves that the two cannot be told apart until the other replica's
next sample arrives, and 0.4.0 waited for up to five minutes. The choice is between two errors:

| Until the other replica has spoken | Error |
| --- | --- |
| The series goes on | It shows beside its successor. Neither replica gives that answer, sums double and joins fail |
| **The series has ended** | It is absent after a failed scrape, as it is in the replica that failed. With one scrape of each replica failing, that adds up to one interval, as for one Prometheus |

A window alone would make that error for ever, at each failed scrape in a graph. So an instant selector looks one minute ahead, and only if it meets a series with two
replicas. That is the one margin left. Looking three minutes ahead would also mend label changes under a skew of minutes, but would hide three minutes of a replica that
alone could reach its target.

## Wrong guesses

- That filling a gap's edges does no harm. Where a series begins or ends, the other replica has one sample in the hole merely by its phase, so a healthy pair of 40 scrapes
  counted 41. A run that adds less than an interval at one edge is now left out.
- That the raw listing could also be kept from falling. Two earlier outside scripts ask for that, with a skew of 90 s. In one, the second replica alone has samples for
  the last 83 s. Those are the very times of a gauge with right clocks whose first replica stopped, and there they must show. Only the values differ. So the scripts now fail on their
  listing, and `pairs::nor_is_it_beside_a_restart_or_where_the_target_answers_for_less_than_the_skew` asks `resets` and `increase` of the same samples.

## Cost

`experiments/ha-pairs/cost.py` gives a node's CPU in ms for 4,000 series with two hours of scrapes of 15 s, on a busy machine. Each figure is the median of three rounds, taken
in turn. 0.4.0 and the first version are release builds. The last two columns are development builds, which are about a third slower.

| Series | Query | 0.4.0 | First version | The same, development build | With the usual windows found in one pass |
| --- | --- | --- | --- | --- | --- |
| Plain | `sum(rate(x[5m]))`, instant | 6.6 | 6.9 | 9.1 | 9.2 |
| | The same at 241 steps | 14.9 | 12.1 | 18.2 | 18.8 |
| | `sum(x)` at 241 steps | 15.2 | 13.8 | 19.4 | 19.3 |
| Healthy pairs | `sum(rate(x[5m]))`, instant | 42 | 16 | 22 | 21 |
| | The same at 241 steps | 160 | 223 | 270 | 55 |
| | `sum(x)` at 241 steps | 142 | 70 | 79 | 67 |
| Each replica restarted once | `sum(rate(x[5m]))` at 241 steps | 139 | 246 | 330 | 133 |
| | `sum(rate(x[1h]))` at 241 steps, from an earlier run | 229 | | 2,803 | 1,677 |

The last row is the price: a window that needs both replicas is put together anew at each step, so a graph of long windows over a rolling restart takes seven times
the CPU. Steps with the same switches could share that work. The first runs seemed to show plain series three times faster, and then slower. Some nodes had flushed and others had not.

## What a second reader found

Random pairs on two real nodes found three things that the model had not asked. An instant selector went back to a dead replica when scrapes of two minutes left no interval
to measure. A window counted as whole with 1.25 intervals to its edge, where `rate` extrapolates only 1.1, and gave 0.75 for 1. And `irate` across a switch divided a
skew by a moment, and gave 5 for 1.

## Tests

`crates/promql/tests/promql/pairs.rs` generates two or three replicas, scrapes of 0.5 s to 10 minutes with jitter, skews, outages, failed scrapes, crash loops and label changes, as
floats and native histograms. `PAIRS=20000` sets the number of seeds, and the tests of holes and of switches passed that once.

## Subqueries of more than a selector

`resets(sum(x)[14m:15s])` took a switch for a reset, since the sum has lost its series' switches.

| Option | Verdict |
| --- | --- |
| Carry the switches through every operator | Each aggregation and join would need them, across nodes. Not built |
| Read the replica with the highest value | After a restart that is the one that lags, so the restart counts twice. It also changes a healthy pair's answers. Rejected on paper |
| Move the readings after a switch, as a window does | A step would depend on all earlier ones. If the move is forgotten after some minutes, the counter falls there instead. Rejected on paper |
| **Repeat the last reading until the new replica has caught up** | The effect ends by itself within the skew, so a step is the same in every range. 80 lines, and 11 more minutes are read |

A sweep of a restart's time against five skews found two mistakes in the first version. A reading from before the restart, which had been held back, was later taken for the
newer one and added 10^9 to an increase. And a replica that was down during the restart dates it at its return, so a reset has to be a span between two samples.

## Going back with right clocks

One of 240 random pairs with scrapes of 2 minutes showed a false reset, and its samples were not kept. A test that `timestamp(x)` never falls found three causes with such scrapes:

- The interval was measured over the whole lookback, so a sample that was overdue could stop being so. Now only steps that end at or after it count.
- The replica that took over could have an older sample than the one that was overdue.
- A stale marker ruled out the replica that was being shown. Now markers decide only whether the series goes on.

It then passed 2,000 seeds.

## Rules in detail, at `025adb94`

| Selector | Reads |
| --- | --- |
| A range, as in `rate(x[5m])` | The first replica by name that missed no scrape in the window. The answer is then the one that this Prometheus gives. If every replica missed one, it reads the fullest, and fills its holes of over a minute from the others. |
| An instant, as in `x` | The latest sample of the first replica by name. If that is over a minute old and the next scrape is overdue, it reads the next replica that has a newer one. So a pair that scrapes less than twice in the lookback shows whichever has the newer sample. |

The scrape interval is measured in the window, so it can have any length. A step of over 1.25 intervals is a missed scrape, as is one of 1.1 to the window's edge. Samples that
are evenly spaced read as scrapes at that interval, however far apart they are. If no replica has two samples in a window, only the first is read.

## Counters

The replicas' clocks may differ, so a sample that is dated later may be the older reading. Where a window has samples of several replicas,
`rate`, `increase`, `irate` and `resets` allow for that, with floats and native histograms, and also over a subquery of a plain selector.

- A fall at a switch is a reset only if the new replica saw it in its own samples.
- Across a switch the counter rises by no more than either replica saw there. If they do not overlap, it rises by their difference.
- `irate` and `idelta` read the replica that has the newest of those samples, if it has two.

In a subquery of anything more, as in `increase(sum(x)[1h:])`, each selector that gives the values repeats its last reading after a switch,
until the new replica has caught up. Such a selector reads 11 minutes further back than usual.

With right clocks the result is that of one Prometheus that had all those samples. With wrong clocks:

| Case | Effect |
| --- | --- |
| A graph or listing of a raw counter | It can step back at a switch. So record and aggregate rates, and not raw counters. |
| A restart of the target near a switch | `resets` can count it once for each replica. |
| The replicas do not overlap, and only the later one is seen to restart | If it lags by more than the gap between them, its count from before the restart is taken for a rise. |

## Series that end

A Prometheus writes a stale marker when a series is gone, and also when a scrape fails. One replica's marker ends the series, unless
another is seen to carry on: it has a sample at or after the marker, and no marker of its own within a minute. An instant selector looks a minute
past its time to see that.

**A sample counts at the time that its sender gave it,** as in Prometheus. Two replicas' endings within a minute of each other are one ending.
If they are further apart, the series shows for as long as either replica has samples of it. So replicas whose clocks differ by 90 s report
90 s in which both the old and the new series existed, and a query shows that.

A query fails if one series has over 1,000 replicas in its time. Pairs are always decoded in full, and never read from
summaries. A window that needs several replicas is put together at each step, so a graph of long windows over a
rolling restart takes several times the usual CPU.

## A label change under a skew cannot be decided

If the replicas' clocks differ by `d`, over a minute, a label change shows both series for `d`. That was listed as a wrong answer. But these two histories send the same samples:

| | A wrong clock | A rolling deploy across a partition |
| --- | --- | --- |
| Clocks | b's is `d` behind | Both are right |
| What runs | The old version until `T`, and then the new | The old until `T`, and the new from `T - d` |
| Replica a scrapes | All of it | The old. It reaches the new from `T` |
| Replica b scrapes | All of it | The new. It loses the old at `T - d`, and writes a stale marker |
| Both send | a: old until `T`, then new. b: old until `T - d`, then new | The same |
| `count(build)` from `T - d` to `T` is truly | **1** | **2** |

They also arrive at the same times, if b's remote write lags by `d` in the second. So no rule is right for both, whatever it stores or elects.
`replicas_that_date_a_change_over_a_minute_apart_each_show_what_they_scraped` builds both for 75, 90 and 180 s, compares their samples, and checks every second against the second one's truth.

| Rule | Wrong for |
| --- | --- |
| **Believe the timestamps** | The first history, whose sender misdated its samples |
| Date a series' beginning and end by the first replica, if the other's are within 3 minutes. Or elect one replica | The second, where nobody erred. `up{version="new"}` is absent for up to 3 minutes, though its samples were acknowledged and rightly dated |
| Give each series half of the overlap | The second, by `d / 2` for each series. An earlier reader proposed it, since it leaves no hole of over a minute while `d` is under 120 s. It still answers 1 for 2 |
| Measure the skew from other series' values | Heaps and other periodic gauges, as in 0.4.0. A constant such as `build` gives no clue |

The product believes the timestamps once they are over a minute apart. Below that it follows the second rule, since replicas scrape at different phases, and so it misses a true overlap of under a minute.
That is now a stated rule, and a limit: senders whose clocks differ by more still see 2 for 1. The promise about clocks that are 90 s wrong is about Treering's nodes, and no node's clock enters this choice.
The earlier argument used a second history in which one replica merely learned of the change early. That proved nothing, since one version ran at a time there too.

For the same reason, a raw listing of a counter can step back at a switch under skew.

## One ending, although the clocks differ

The proof above stands, but the choice has been reversed. While a clock was wrong, every change of labels doubled sums and failed joins, with an answer that neither replica gives.
The second history needs a partition that ends just so, and if it gets 1 for 2, that is what replica b itself answers. So is Mimir's answer, which has only the elected replica's samples.

Markers up to 260 s apart are now one ending: 200 s for the clocks, and the minute that was allowed for the scrapes' phases. That fits in the five minutes that a selector already looks ahead.

| Rule for markers over a minute apart | Verdict |
| --- | --- |
| They are always one ending | Rejected on paper. With right clocks, a flaky target that fails one scrape of each replica would get a hole where the other has samples |
| **One ending, unless a replica has the series again within five minutes** | A failed scrape is followed by samples, and a change of labels is not. A change that is undone that soon still shows twice |
| The new series begins with the last replica to have it | Rejected on paper. A replica that was just started looks the same |

A first test also asked for one series at every moment of the live edge, and failed. When only the slow clock's replica has scraped the change, its marker is minutes old and the other has newer samples.
That is just a target which one replica cannot reach, so both series show until the other's next scrape.

The tests are in `pairs/endings.rs`, and its first two failed before. The second replaces `replicas_that_date_a_change_over_a_minute_apart_each_show_what_they_scraped`, which asked for the old choice.
