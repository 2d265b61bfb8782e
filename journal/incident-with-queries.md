# The incident with its queries, on small machines

**Problem.** [The earlier runs](incident-on-separate-machines.md) asked nine queries a second. Larkspur's dashboards ask 200, and 1,000
in an incident, and under those the release collapsed. The aim was to ride the whole incident on writers of 3 cores and 8 GiB. The
machines and the schedule are in [the performance page](../docs/performance.md#the-incident). No run met the latency targets.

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
| 8 | 6 | 279 of 215,579 failed. Exact audit | See below | |
| 9 | 3 | The cold start put senders 30 s behind. From 70 s, no sample was acknowledged again | See below | Lookups are bounded |
RERUNS

## Run 9: one node stopped everything

Forty-seven nodes were busy but well. One had 6,203 connections to the store and 8 GB resident, received 87 MB/s and sent 2. It had
lost its lease, rejoined, and been given a hot range. Its requests were GETs of that range's newest file, and a third
of its CPU went to pruning a queue, by its look the HTTP pool's waiters.

That range had been flushed while senders were retrying. A retried sample that is not its series' newest has to be compared with
the files. Such lookups had no bound, and a part runs to its end even when its sender has given up. So each wave of retries added
lookups to a link that was already full, the GETs timed out, and the log's PUTs with them. Heartbeats are small and still got through.

It is the fault of the earlier runs once more: **a retry cost more than a first attempt.** Now 32 parts of a table read files at once,
and a part that has waited 2 s is refused before it has cost anything. The number was not tuned.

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
- That the wrong answers of runs 7 and 9 were the product's. Those that were read came after the senders had given records up, and were
  for the times of those records, which the benchmark still expects. Run 5's one wrong answer was a fault in the benchmark's check.
