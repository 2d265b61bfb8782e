# Samples and lines stay in the zone that their agent names

**Problem.** Over three zones, two thirds of all records left the zone of their gateway, for about $4,100 a month. [Passing them through the bucket](zone-traffic.md) doubles the time of a write.
That entry rejected keys by zone, since a retry through another zone would be stored twice. That holds only if the gateway supplies the zone.

**The floor.** A trace has one key, so spans still cross, and so do queries. By that entry's table they are a little over half.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Which label | One that is named when the cluster is founded, or a fixed new name | **`treering_zone`.** The key then follows from the labels, and a bucket can take it up at any time. The price is a new label, whose series are new once |
| Which buckets | All, or only those keyed `by-job` | **Only `by-job`.** At first it counted in all. But to earlier releases it is an ordinary label, which an agent may get before the upgrade, and three in four of such keys then moved under their stored records. `tests/upgrades.py` now sends it. A file of lines marks the streams that lie in their zone, so it still needs no setting to be read |
| Which quarter | A list of zones in the map, a hash, or the name's last character | **The last character.** Three hashes collide in five cases of eight. Clouds end their zones' names in consecutive letters or digits. Two zones that collide only share a quarter |
| When the planner heeds it | A flag, always, or on evidence | **On evidence:** each gateway reports the share of its requests that lie in its zone's quarter. Always would move ranges back after each failover for nothing. A new cluster is dealt by zone anyway, or two thirds of its ranges would move in the cold start |
| How | A cost inside the allocator, or one deal for each zone | **One deal for each zone,** by the same allocator. Among even nodes no single move pays, so a cost would never bring a range back |

## Results

`experiments/many-nodes/zones.py`: twelve nodes on 16 quiet cores, at 40% of the load with its queries. Three runs each, in turn. Dollars are a month at full size. Every audit was exact.

| | No label | **Label** | No label, `--cross-zone-via-bucket` |
| --- | --- | --- | --- |
| Traffic between zones, $ | 4,030, 4,079, 4,106 | **2,064, 2,102, 2,074** | 845, 1,193, 1,300 |
| Further requests, $, not scaled | | 0 | About 950 |
| Steady acknowledgment p99, ms | 413, 413, 417 | 413, 414, 414 | 904, 867, 847 |
| Steady cores | 6.2, 6.2, 6.5 | 5.6, 5.6, 5.9 | 7.0, 6.5, 6.2 |
| Cold start: p99, ms | 3,000, 3,170, 3,200 | **521, 740, 730** | 12,500, 2,560, 2,720 |
| Cold start: CPU seconds | 222, 224, 228 | 187, 190, 193 | 285, 208, 216 |
| Busiest range's load over the mean | 1.39 | 1.69 | 1.39 |

**The traffic is halved, and the target of $1,800 is missed.** The rest needs smaller spans on the wire.

The gain in the cold start was not foreseen. The likely cause is that a request meets 12 ranges and not 48, so its pieces are four times as large, and share more labels.

`--cross-zone-via-bucket` stays. It costs about as much as the label and misses the gate, but it halves the bill of agents that cannot add a label. By arithmetic it also pays beside the label, where $950 of requests would replace $1,700 of spans. That pair has not been measured.

## Still weak

- With three zones the fourth quarter holds only spans, and a service lies in three ranges. So the busiest range is a fifth larger until a cut.
- A cut may merge ranges across the end of a quarter. Such a range goes by its middle key, and some records then cross.
- The figures are of a steady load. In one small run of `scripts/fleet/rehearse --zones 3`, with a join, a kill and a pause, every quarter was in its zone at each look. The loss of a whole zone has not been run with the label.
