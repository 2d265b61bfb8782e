# The incident with its queries, on small machines

**Problem.** [The earlier runs](incident-on-separate-machines.md) asked nine queries a second. Larkspur's dashboards ask 200, and 1,000
in an incident, and under those the release collapsed. The aim was to ride the whole incident on writers of 3 cores and 8 GiB. The
machines and the schedule are in [the performance page](earlier-figures.md#the-incident). No run met the latency targets.

## The runs

Runs 1 to 5 used a build without link-time optimization. All are at full scale unless they say otherwise.

| Run | Writers' cores | Result | Cause, and how it was found | Change |
| --- | --- | --- | --- | --- |
| 1 | 3 | 11 of 12 nodes died | One panic, in `describe`, in every log | Fixed |
| 2 | 3 | Collapse from the cold start | The timeline showed 4,000 LISTs and 17,000 GETs a second. An epoch had been cut from the first seconds' load, and the admission window starved flows | See [dealing-ranges.md](dealing-ranges.md) and [query-load.md](query-load.md) |
| 3 | 3, at 0.3 of the load | Exact audit, but 80% of queries shed, and the pause held writes for 20 s | Profiles: queries over unflushed data | Indexes on unflushed lines and spans, and shared scans |
| 4 | 6 | All writes held for 60 s | `/proc/stat`: two machines with hot ranges had 230% steal. Every request has a part for each writer | A slow writer is drained. That is tested only in simulation |
| 5 | 6 | Ridden, with 19,070 of 180,000 queries failed | The profile had `array::map` and `partition_point` as symbols of their own | Measure the release profile |
| 6 | 6 | 4,307 of 182,000 failed. Acknowledgment p99 493 ms before, 1,830 in the ramp and 507 at the peak. The kill held writes for 4.4 s, the pause for 5.4 s | A table of samples admits new series under one lock | Less work under the lock |
| 7 | 6, with one range a writer | About 60% of queries failed, and it collapsed after the kill | Joiners had nothing to take before a cutover. Openings took 25 s and filled the stores' links | Four ranges a writer stay the default |
| 8 | 6 | 279 of 215,579 failed. Exact audit | [Below](#what-holds-the-latency-back) | |
| 9 | 3 | The cold start put senders 30 s behind. From 70 s, no sample was acknowledged again | See below | Lookups are bounded |
| 10 | 3, the seed of run 9 | The same collapse, but no node had over 740 connections to the store | Openings took 9 to 21 s on nodes with no idle CPU, while senders retried. So the bound ends the flood, and not the collapse | |
| 11 | 6, another seed | Behind by 20 s at 130 s, caught up, and collapsed at 175 s | See below | |
| 12 | 6, a third seed | 24 s behind at 184 s, and collapsed after a cutover at 190 s | The machine that had 60% steal in run 11 had 44%, and was still serving after its drain began. Then store requests timed out, as in run 11 | |

## Run 9: one node stopped everything

Forty-seven nodes were busy but well. One had 6,203 connections to the store and 8 GB resident, received 87 MB/s and sent 2. It had
lost its lease, rejoined, and been given a hot range. Its requests were GETs of that range's newest file, and a third
of its CPU went to pruning a queue, by its look the HTTP pool's waiters.

That range had been flushed while senders were retrying. A retried sample that is not its series' newest has to be compared with
the files. Such lookups had no bound, and a part runs to its end even when its sender has given up. So each wave of retries added
lookups to a link that was already full, the GETs timed out, and the log's PUTs with them. Heartbeats are small and still got through.

It is the fault of the earlier runs once more: **a retry cost more than a first attempt.** Now 32 parts of a table read files at once,
and a part that has waited 2 s is refused before it has cost anything. The number was not tuned.

## Run 11: a cutover at the peak

The coordinator had planned an epoch of the same 48 ranges, cut anew, and it began at 175 s. GETs rose from 250 to 10,400 a second. Six of
eight stores then sent over 100 MB/s, and two stayed busy for as long as was looked at. Log PUTs timed out behind the reads, ranges moved, and each
opening read more. One machine had 60% steal throughout. Run 8 showed no such rise. The likely readers are the new owners' queries, which
reach back into the old epoch with cold caches, and retried samples. They were not told apart. This is not mended. Runs 11 and 12 had the bound on lookups and run 8 did not, so the
bound is not cleared of a part in it, though no sender's report named its refusal. To try next: hold back a re-cut while
the cluster is busy, and let a slow log PUT close every node's download window, since today each paces only by its own link.

**Why it stays down.** Run 12 was still stopped 90 s after its queries had fallen back. Seven stores were idle by then. The eighth had 8,826
connections, 5,768 of them orphans, with 455 MB in its sockets' buffers and its tunnel at a full core. So it seems that one store
machine tipped over, and that time-outs kept it there: each closes a connection and opens another. Every log has slots on that machine.
The test store was thus a limit in these runs, but the nodes did not let it recover. A bound on each node's connections to the store, which shrinks on
time-outs, is the first thing to try.

## What holds the latency back

- **New series come in bursts.** The generator first scrapes a wave of added pods within 0.67 s: about 2M series, and 180,000 on each hot
  table, every 6.67 s of the ramp. Admission is serial under a table's lock, and the threads that wait for it also serve lines and spans.
  So the ramp's p99 is over a second while its p50 stays at 380 ms. Spreading the scrapes would have been an easier scenario, and was not done.
- **Queries go to the owner.** At the peak the mean node used 1.75 cores and the busiest 3.7. Ranges are dealt by writes, so the owner of
  a name that dashboards ask for sheds while others idle. That is why 3 cores do not do.
- **Shrinking reads cold.** When 36 nodes leave, their caches go too, and the rest made 4,600 GETs a second. One reached its limit
  for unflushed data, and refused spans for 7 s.
- **The tunnel takes about a quarter of a machine's CPU**, and steal took up to 40% more. One saturated 3-core writer got 1.5 cores.

## Wrong guesses

- That a build without link-time optimization would only be a little slower. The same PromQL took 1,769 ns a series against about
  1,000. Five runs' profiles pointed partly at calls that the release inlines. Fat optimization took over nine minutes on one core,
  and thin stayed.
- That the wrong answers of runs 7, 9, 10 and 11 were the product's. Those that were read came after the senders had given records up, and were
  for the times of those records, which the benchmark still expects. Run 5's one wrong answer was a fault in the benchmark's check.

## The bill

Larkspur with its queries costs $3,715 a month by use, against an aim of $2,150. One node had suggested 48 PUTs a second for twelve. On
separate machines they made 89 PUTs and LISTs, since a writer shortens its tick while acknowledgments are late, and there they mostly are. Seconds 40 to 95 made
under 50 GETs a second and the five minutes 550, so a longer run may cost more yet. Storage came to 60.5 TB against the release's 51. Format 2 accounts for
about 5%, and the rest was not looked into. The stores' memory was too small for a five-minute log, and filled at 300 s.

## Against the release

Victoria, c2538e2 and 2811524 took turns, three times, by [the performance page's method](earlier-figures.md#beside-the-peers).

| | Victoria | c2538e2 | 2811524 |
| --- | --- | --- | --- |
| Thousand samples a CPU-second | 216, 209, 258 | 843, 829, 951 | 1,248, 1,213, 1,196 |
| Lines | 38, 44, 46 | 122, 140, 145 | 144, 145, 163 |
| Spans | 18, 17, 17 | 123, 121, 115 | 158, 151, 147 |
| Peak MiB: samples | 1,815, 1,897, 1,885 | 955, 924, 992 | 607, 579, 593 |
| Lines | 691, 710, 707 | 960, 950, 975 | 630, 640, 628 |
| Spans | 1,416, 1,364, 1,362 | 1,006, 1,068, 1,123 | 1,248, 1,329, 1,342 |
| `sum(rate)` of 100k series, ms | 448, 389, 414 | 66, 65, 64 | 37, 36, 39 |
| Log search, ms | 18, 22, 40 | 7.1, 10, 4.6 | 12, 12, 0.9 |
| Count of lines by service, ms | 9.2, 7.9, 7.6 | 4.4, 4.1, 3.0 | 6.7, 15, 4.8 |
| Trace by id, ms | 8.6, 13, 13 | 9.0, 6.8, 6.5 | 8.6, 10, 12 |
| Services in a range, ms | 5.2, 6.7, 7.5 | 3.9, 3.4, 4.0 | 301, 284, 352 |

Three nodes on 12 cores with a quarter of Larkspur's samples tripling and 650 queries a second (`experiments/overload/surge.py`), three
seeds, alternately: c2538e2 failed 96%, 97% and 98% of queries, with acknowledgment p99 at 3.0, 1.6 and 2.4 s. 2811524 failed 0, 188 and 0 of
about 52,000, with 482 ms.

The table's last row is the worst loss, and it is not mended. By the code, a file that the range cuts through is scanned until every service in its
list has been seen. That used to take one block. With spans stored by service it takes a block or more of each. The directory's
times for each service's blocks could answer with no scan. Spans also PUT more before they settle: 94 bytes each against 55, with replaced files.
