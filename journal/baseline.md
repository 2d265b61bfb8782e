# The baseline

Commit `7cc5bad0450b`, tagged `baseline`, is the first that ran the main job whole: three signals in through the standard
protocols, a cutover, the loss of every node, real clients, and MinIO. Later versions are measured against it.

## First figures

One run of `treering bench --scale 0.1 --duration 120s` on three nodes of one 32-core AMD EPYC machine, with the store at 20
to 200 ms. The machine was badly overloaded by other work (load average about 100), so the times are upper bounds.

| | |
| --- | --- |
| Sent | 36.0M samples in 1.8M series, 3.0M lines, 4.7M spans; every audit exact |
| CPU, with 5 dashboard queries a second | 125 s, which is 10.5 cores at full Larkspur |
| Peak memory, three nodes | 3.5 GiB |
| Acknowledgment p50 / p99 | samples 307 / 659 ms, lines 320 / 575, spans 295 / 530 |
| Dashboards p50 / p99 | 14 / 82 ms |
| `sum(rate)` of 100k series | 493 ms |
| Count of lines by service | 201 ms |
| TraceQL search | 462 ms |

## One wrong dashboard

That run also reported one wrong dashboard of 581, and its message was not kept.

The first guess was a race with a flush, since the machine was so loaded. Two more runs, one with a flush every 4 s, gave
23,011 right answers and no wrong one. The second guess was the check itself. Sending the same data again and asking 15,000
questions of each metrics panel, with nothing else going on, gave no wrong `sum(rate)` and 4 wrong `histogram_quantile`s, such
as 1.000000000000002 for an expected 0.5.

In each the rank equals a bucket's cumulative count and the next bucket is empty. The last bit of a sum then decides which
side of the empty bucket the answer falls on, in Prometheus too. At that rate, 1.3 were to be expected among the 4,700 such
panels of the three runs. The check now accepts either side of a tie within 10⁻¹³, and nothing between them. This explains
the first run, but cannot prove that it was the same case.
