# Writes can cross zones through the bucket

**Problem.** With senders in three zones, traffic between zones cost more than the rest of the bill. The target is $1,200 a month, which at $0.02 a GB is 23 MB/s.

## Which bytes

A range has one owner, so two thirds of all records leave their zone. `experiments/many-nodes/zone_bytes.py` gives one gateway its full twelfth of Larkspur, so that parts have their real size. One run.

| | Bytes a record | Across zones | A month |
| --- | --- | --- | --- |
| Spans | 123 | 33 MB/s | $1,700 |
| Lines | 123 to 127 | 21 MB/s | $1,080 |
| Samples (from an earlier measurement: this run was starved while it sent them) | 8.7 | 17 MB/s | $900 |
| Queries, followers and heartbeats: the rest of the $4,410 below | | 14 MB/s | $730 |

The $5,290 of [placement.md](placement.md) was scaled up from 3% of the load, where parts are small and heartbeats count for much.

## Options

| Design | Traffic a month | Other cost | Acknowledgment p99 |
| --- | --- | --- | --- |
| Spread, each sender writing to its own zone (measured at 25% and 40%) | $4,410 and $4,650 | | 483 and 501 ms |
| One active zone: the senders' own requests cross (arithmetic) | $5,700 | | The same |
| Spread, with a zstd 3 stream for each connection (from the table below) | $3,550 | About $30 of CPU | The same |
| The same with zstd 9 | $3,190 | About $140 | A little more |
| Keys that follow the sender's zone | About $730 | A retry through another zone would be stored twice, and a trace would lie in three places | Not built: it breaks the second promise |
| Gateways log the parts, and owners log references to them | As the next | As the next, and new rules for seals, replay, deletion and garbage | About 650 ms, by arithmetic, unless queries wait instead |
| **The bucket only carries the parts** (measured at 40%) | **$1,310** | **$745 of requests, by arithmetic** | **1.02 s; 0.87 s at 25%** |

I expected more of compression. Bytes a record, at zstd 1, 3 and 9:

| Compressed by | Lines | Spans |
| --- | --- | --- |
| Part, as now | 121, 117, 110 | 118, 113, 108 |
| Message | 103, 99, 89 | 93, 84, 77 |
| Connection, with a window of 8 MiB | 101, 87, 71 | 91, 77, 61 |

Even at the 25 bytes of a compacted file, lines and spans would leave the total at $2,190. No design that sends records over the network meets the target, and none that goes through the bucket meets the gate of 500 ms.

**So the target is missed.** The traffic falls by 72%, and with its requests costs about $2,050. That run also carried the seeds of [a needless cutover](dealing-ranges.md#no-cutover-for-memory-in-a-cold-start). What still crosses is queries, parts that
are sent again with their labels, and heads and replies. They were not counted apart, which is the next step.

**Choice: `--cross-zone-via-bucket`, off by default.** It touches no promise, since the owner still judges, logs and acknowledges each part. If the object cannot be written or read, the parts take the network.
Agents do not mind 0.9 s, so it suits most clusters whose zones' traffic is billed. It is off because the gate is a target too.

- A departure is 400 ms before a tick, so that the PUT and the GET nearly always end in time for it.
- Samples go that way too. Left on the network, they and the queries alone would pass $1,200. A cold start is slower for it: over a whole run of 55 s at 25%, the p99 was 2.35 s against 1.18 s.
- A PUT and four GETs cost as much as 330 kB across zones, so a gateway with less in a tick uses the network. My first run, at 25% of the load, sat right at that line. It staged about 70% of the ticks, and gave $1,810.

The runs are `experiments/many-nodes/zones.py`, with twelve nodes on 16 cores, once each. Every audit was exact.
