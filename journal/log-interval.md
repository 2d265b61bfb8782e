# The log interval, and aligned ticks

A log PUT a second costs $13 a month, so Larkspur's 12 logs cost $1,560 at a 100 ms interval: more than its cores. The
interval should be as long as the acknowledgment target allows (p50 350 ms, p99 500 ms), and a request waits for the
slowest of up to 48 logs.

With independent ticks, some one of 48 logs has nearly always just ticked, so almost every request waits a whole
interval. If all writers tick together it waits half of one on average. Both were run on the real code in the
simulation (`cargo test -p treering-cluster the_log_interval -- --ignored --nocapture`), at 20 to 200 ms of store
latency, with no CPU time. "Apart" gives each node a random clock offset.

| Interval | PUTs a month, 12 logs | 12 aligned, p50 / p99 | 12 apart | 48 aligned | 48 apart |
| --- | --- | --- | --- | --- | --- |
| 100 ms | $1,560 | 240 / 297 | 259 / 296 | 250 / 300 | 279 / 301 |
| 200 ms | $780 | 286 / 391 | 342 / 395 | 300 / 398 | 370 / 400 |
| 250 ms | $624 | 316 / 442 | 382 / 444 | 325 / 448 | 416 / 449 |
| 275 ms | $567 | 328 / 467 | 399 / 467 | 338 / 472 | 439 / 473 |
| 300 ms | $520 | 340 / 492 | 426 / 494 | 350 / 496 | 462 / 498 |

Alignment is worth 90 ms of median at 48 writers and nothing at p99. Without it the median target would need an
interval under 200 ms. The default is 250 ms, which leaves about 50 ms at p99 for decoding, the network and applying.

Ticks follow each node's time of day, not cluster time. Cluster time comes from timestamps in whole seconds, too coarse
for a 250 ms phase. A node with a wrong clock only moves the median toward the "apart" column.

[spare-ranges.md](spare-ranges.md) has the other trade of PUTs against time.

## On real processes

Twelve writers on one busy machine, 0.4% of Larkspur for 30 s, one run each (`experiments/overload/log_interval.py`).
PUTs include the map's one a second. Latency is for samples.

| Interval | PUTs a second | A month | p50 / p99 ms | CPU-seconds | The generator's own p99 delay, ms |
| --- | --- | --- | --- | --- | --- |
| 100 ms | 112 | $1,450 | 301 / 847 | 19.4 | 144 |
| 200 ms | 57 | $740 | 327 / 507 | 16.6 | 46 |
| 250 ms | 47 | $610 | 343 / 494 | 17.0 | 31 |
| 275 ms | 43 | $560 | 349 / 487 | 17.9 | 11 |
| 300 ms | 39 | $510 | 360 / 523 | 18.5 | 35 |

The PUTs agree with the simulation. The medians are 20 to 60 ms higher, and the p99s follow the machine's load more than
the interval. Even on loopback, 250 ms leaves almost nothing under 500 ms, so real network hops need 200 ms, for $130
more.

## Twice as often in a surge

On separate machines at three times the load, a 200 ms tick gave p50 510 ms on 12 logs, whose slots were 5 MB, and 390 ms on 36. At
100 ms it was 323 ms on 12 and 320 on 48. Those are different runs, with other changes between them. A fixed 100 ms would cost
Larkspur $780 a month, where a surge at that tick costs $9 an hour on 48 logs. So a log halves its tick while its epoch carries
144 MiB a second, which is about 1.4 times Larkspur. A cluster that is always that large pays double, unless it sets a longer interval.

## Two things that would have spent the margin

- A gateway sends many parts in one message. If the reply waited for all of them, a part that has to be sent again with
  its labels would learn so only after its neighbours were durable, and then wait a second tick. So a reply carries
  what is ready and a ticket for the rest. There is no second message when all finish together.
- The pause between a gateway's messages to one writer adds to every wait. It is 0.5 ms for each member, up to 20 ms,
  and none after an idle moment. [all-to-all.md](all-to-all.md) has what replaced it.
