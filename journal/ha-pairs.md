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

A stale marker is judged only by what came before it. Looking ahead would end the series at the live edge, whenever one
replica lost its target just before the other's next scrape arrived.

A test reads 300 random ranges of three replicas with random outages, and compares each with the whole.
