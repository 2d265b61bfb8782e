# A store that takes seconds

**Problem.** With a store that answered in 1 to 5 s, 24 nodes refused 97% of the writes. A request waits for the slowest of all logs, which then takes about 6 s, and its deadline was 4.5. Each had been logged all the same, and came again.
Credit, too, allowed only 3 s for a write, so it fell to one request at a time.

## Options

| The deadline follows | Verdict |
| --- | --- |
| Nothing: it is simply longer | In an outage, senders with a timeout of 5 s would get no reply, and requests would hold their memory five times as long |
| Whether slots keep landing | One of 24 logs often has 4.5 s without a landing |
| The time of recent slots | A full link looks the same, and there more credit only lengthens the queue |
| The time of reading the map | Blind to a store that is slow only for PUTs |
| **The time of the notes of each log's end** | They are small, are PUTs, and are made every 2 s anyway. One that fails is not counted, so an outage stretches nothing |

A writer's *stretch* is the slowest of its last three notes over 750 ms, from 1 to 5. It goes with each reply, and a writer now replies after 3 s even with no outcome. A gateway takes the median of its writers', since one that alone is slow should lose its databases.
The stretch multiplies the deadline, the waiting that credit covers, and the age at which a log counts as behind.

## Figures

The simulation, with 24 nodes and ten writes a second, each sent once (`sim::slow_store`):

| Refused | In the first 10 s | In the next 60 s | Median wait |
| --- | --- | --- | --- |
| With the stretch | 82% | 15% | 5.9 s |
| And fresh credit when it doubles | 77% | 0 | 6.1 s |
| The same, with only PUTs slow | 76% | 0.3% | 6.1 s |

**Wrong guess:** that credit would recover by itself. The first failures take all of it, and each round trip that triples it lasts 6 s.

Eight real processes at a light load, one run each, from 15 to 45 s after the store turned slow. Both audits were exact.

| | Attempts refused | Records stored | Senders' wait with retries: p50; p99 |
| --- | --- | --- | --- |
| Before | 321 of 327 | 7,000 | 20; 35 s |
| After | 52 of 321 | 382,000 | 11.5; 22 s |

**So a sixth is still refused there,** for a reason that was not traced. A sender that gives up after 5 s is not helped.

## A false cordon

After an unrelated change of timing, the simulation refused 39 of 600. Four healthy members had been cordoned, since their maps were 7.8 s old and the luckiest member's had been at most 3.2. A map's age spans two reads of 1 to 5 s, so that is chance.
A member is now compared with the best only if that one's map has stayed fresh. The test then passed unchanged. Whether this was also the sixth on real processes was not tried.

**That first mend went too far,** as a second reading found. It made the worst member's age the limit, which nobody can pass, so this check could not cordon a member that had lost the store while the others' reads took over 2.5 s.
The limit is now the longest that any write waits, 22.5 s, or twice the best age. `on_a_store_that_takes_seconds_only_a_member_that_cannot_read_the_map_is_cordoned` failed before, and the simulation passes unchanged.
