# The first incidents with followers

`SHORT=1 scripts/incident` ran on a machine of 32 cores that did nothing else: 6 nodes of one core grow to 24, at 1/8 and then 3/8 of Larkspur. Each cell has one figure for each run. Every audit that finished was exact, and no run met a gate.

| | df938de | 11ad4240: half own, no standbys or credit | 4ed94c85: standbys, replicas, credit | The same code, on 3 to 12 nodes of two cores |
| --- | --- | --- | --- | --- |
| Cores at the peak | 7.2, 7.2, 7.4 | 6.6, 6.9, 6.3 | 22.6, 21.0 | 19.4, 12.6 |
| GiB at the peak | 9.1, 9.3, 9.0 | 8.3, 8.7, 8.3 | 41.6, 39.8 | 28.6, 23.6 |
| PUTs; GETs a second at the peak | 109; 166 | 52; 71 | 60; 915 | 28; 386 |
| Acknowledgment p99 at the peak, ms | 475, 475, 479 | 535, 581, 584 | 726, 723 | 1,040, 667 |
| Longest write after the kill, s | 4.1, 3.5, 3.0 | 4.7, 4.2, 3.6 | 88, 78 | 8.4, 1.3 |
| Whole run: acknowledgment p99, s | 3.0, 2.6, 2.1 | 3.3, 3.2, 3.1 | 71, 54 | 6.0, 0.94 |
| Query p99, s | 4.4, 3.5, 2.8 | 4.3, 3.9, 4.1 | 4.3, 7.7 | 4.7, 1.6 |
| Failed queries | 869, 415, 445 | 474, 354, 239 | 1,689, 1,091 | 19, 0 |

The requests are medians. In the third run of each of the last two columns, the cores waited 1,500 and 2,000 s for their host. Both collapsed: the first did not finish its audit, and the second had a p99 of 32 s and 11,279 failed queries.

**Followers made work dearer under load.** Before the surge the CPU was unchanged, and every test at light load had passed.

The first guess was a storm of replicas: they were added at 40% of a node's CPU, which following itself raises. That may be part of it. But eight nodes that had no replica were saturated too, and over 15 s of their peak:

- Queries took 25 ms each, against about 10 in an earlier run on two nodes, and each was declined 17 times. A task that moves probably misses the result cache and shared scans, whose keys include its set of keys.
- Following took a fifth of all CPU, much of it in zstd and LZ4.

15cc624d moves a task only from a queue that has lasted, and bounds replicas. [Later runs](full-size-on-one-machine.md) took 8 to 9 cores at the peak. It does nothing about what a standby costs: [cheap-standbys.md](cheap-standbys.md) does.

## The schedule of `scripts/incident`, at `025adb94`

The script starts a cluster, runs the benchmark through an incident, and ends with the audit, in about 8 minutes. It pins the store to a sixteenth of the
cores that it may use, the generator to three sixteenths, and each node to its own. On 32 cores, 6 writers grow to 24. Unless it is given a scale,
each core of the first writers gets 1/48 of the load, as with 12 writers of 4 cores. Further flags go to `treering bench`.

| Second | Event | Phase |
| --- | --- | --- |
| 30 | `treering scale` announces an epoch, which starts in the ramp. | `before` |
| 60 | Queries rise fivefold, and the load triples over two minutes. At 70 s the added nodes start. | `surge`, then `peak` |
| 220 | For 45 s a writer gets a third of its time, and the store answers it 300 ms later. | `slow` |
| 280 | A writer is killed. | `kill` |
| 320 | A writer is paused for 40 s. | `pause` |
| 375 | The load falls back. At 405 s the added nodes are stopped. | `calming`, then `leaving` |

It ends with a line of figures for each phase. Each fault strikes the busiest writer that has not been struck. The directory gets `events.log`, which names them, and `timeline.csv`, `figures.json` and the logs.
Its `metrics/` has each node's CPU and memory by phase (`nodes.tsv`) and by second, and its `/metrics` and the status at each phase's end.
