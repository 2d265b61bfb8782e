# Choosing between HA replicas

The first merge followed one replica until it had a gap, and then stayed on the other. That made the fewest switches, but
the state began at the start of the query's range. So a panel of one hour and a panel of six could show different values
for the same minute, and so could an alert and the graph that explains it.

| Option | Verdict |
| --- | --- |
| Elect a replica on the way in | Discards acknowledged samples, or needs agreed state in every gateway. |
| Choose one replica for each fixed bucket of time | Local, but a replica that fails in mid-bucket leaves a hole, or changes the bucket's past. |
| Start the sticky merge at an aligned time | Reads up to a whole alignment more, and still switches at each boundary. |
| **Judge each sample by its neighbours** | Chosen. |

The first replica by name is always shown, and another's sample only where the better ones have a gap. The rule looks five
minutes each way, so a query reads that much more, but only once it has met a replica label. It returns to the first
replica as soon as that is back, so an outage costs two switches instead of one. At each switch, neighbouring samples are
at least half an interval apart, so that a clock error smaller than that cannot make a counter go back.

A stale marker is hidden until the other replica's next sample is due. Else it would end the series at the live edge, whenever one
replica lost its target just before the other's next scrape arrived. After that, [what came next decides](bugs/ha-label-change-overlaps.md).

A test reads 300 random ranges of three replicas with random outages, and compares each with the whole.

## A replica whose readings lag

Half an interval is not enough. With 15 s scrapes, a replica whose readings were 20 s old filled a 75 s hole, the counter
stepped back by 5, and `rate` took that for a reset and read 553 where the truth was 1.

| Option | Verdict |
| --- | --- |
| A wider guard in time around each switch | Needs a bound on the lag, and at 200 s no short hole would ever be filled. |
| Add an offset to the later replica, for `rate` and its kin only | Shows values that nobody sent, and depends on where the range starts. |
| Go by the name (`_total`, `_count`) | Many counters have other names. |
| **Leave out a filler that reads what the better replica had already passed** | Chosen. It is local, and shows only real samples. |

The same test with time reversed and values negated covers a filler that is ahead. The first version compared only the two values
at the switch. That fails when the lag straddles a real reset: one replica has seen it and the other has not, so the merged series
resets twice. The rule now compares how many resets each has seen. A test sweeps six pairs of lags, up to 180 s, against 58 moments of
reset, and wants exactly one fall in each. A gauge that falls twice in five minutes is left alone. One that happens to rise for five minutes may lose a few samples at a switch.

## Other replica labels

Replicas must have one key, so that they meet in one shard, and a key may never change.

| Option | Verdict |
| --- | --- |
| The key leaves out whatever the setting names | Stored series with `prometheus_replica` would get another key, and readers would look for them in the wrong shard. Each later change of the setting does the same. |
| The gateway renames the label to `__replica__` | No change in storage, but `{prometheus_replica="b"}` silently matches nothing. |
| **The gateway adds `__replica_labels__`, which names the series' replica labels** | Chosen. The key follows from the stored labels alone, and selectors and indexes see the label as it was sent. |

A remote write is searched once for each such name, so senders without one pay nothing for each series.

**Since 0.5.0** a pair is [read one window at a time](ha-by-window.md), and the rules and tests above are gone.
