# A key is two bits of salt, then the name

**Problem.** A query that names its metric or service should visit few databases of each epoch, because every one costs a
manifest and two or three dependent GETs. But a name that lies in few ranges makes them hot when it grows.

**Experiment.** `experiments/key-layouts` routes full Larkspur (18M series, 90,000 streams, 400k spans a second) under each
layout, weighing a sample at 16 bytes, a line at 250 and a span at 400. Boundaries are quantiles of 98,304 sampled keys.
The plain hash is given perfect summaries: it visits only databases that hold a match, and its 12 to 480 manifests are free.

Visits are for one service's logs (drawn by pods), a gauge with a series in each pod, and the largest histogram. Loads are the
busiest range over the mean: with equal widths, as in a first epoch; after a cut; and when one service then adds a fifth of
the whole cluster's load.

| Ranges | Layout | Service | Gauge | Histogram | Equal widths | Cut | Storm |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | plain hash | 9.9 | 12 | 12 | 1.01 | 1.02 | 1.21 |
| 12 | name first | 1.0 | 1 | 2 | 2.12 | 1.02 | 2.81 |
| 12 | 1 bit of salt | 2.0 | 2 | 2 | 1.52 | 1.02 | 1.98 |
| 12 | **2 bits** | 4.0 | 4 | 4 | 1.22 | 1.01 | 1.54 |
| 12 | 3 bits | 8.0 | 8 | 8 | 1.08 | 1.01 | 1.30 |
| 48 | plain hash | 31.6 | 48 | 48 | 1.02 | 1.05 | 1.81 |
| 48 | name first | 1.1 | 1 | 4 | 5.05 | 1.05 | 8.72 |
| 48 | 1 bit | 2.1 | 2 | 6 | 3.06 | 1.04 | 5.38 |
| 48 | **2 bits** | 4.0 | 4 | 8 | 1.92 | 1.07 | 3.65 |
| 48 | 3 bits | 8.0 | 8 | 8 | 1.37 | 1.04 | 2.69 |
| 480 | plain hash | 176 | 480 | 480 | 1.08 | 1.26 | 8.25 |
| 480 | name first | 2.2 | 1 | 31 | 31.8 | 1.23 | 67.6 |
| 480 | 1 bit | 3.2 | 2 | 32 | 16.3 | 1.21 | 42.6 |
| 480 | **2 bits** | 5.3 | 4 | 34 | 8.48 | 1.22 | 27.7 |
| 480 | 3 bits | 9.0 | 9 | 39 | 4.78 | 1.24 | 19.2 |

**What it showed.** The guess was that salt is needed for balance in steady traffic. It is not: a boundary can fall inside a
name, since the key ends in 32 bits of the labels' hash, so after a cut every layout is as even as the sample allows. Salt
matters only for what the last cut did not foresee. And summaries cannot rescue the plain hash, because a busy service really
has streams in most databases.

**Choice.** Two bits. Over 11 epochs a named query then makes 44 x 3 = 132 requests; three bits would make 264, past the
budget of 200. With one bit or none, equal widths alone put three to five times the mean on one of 48 ranges, and a database
is sized for three.

**Still weak.** At 48 ranges the storm puts 3.65 times the mean on a range, and at 480 no layout survives it. The remedy there
is a new epoch, which cuts inside the hot name. At 480 ranges a first epoch of equal widths is also far off, so a cluster of
that size should be grown into, not started.
