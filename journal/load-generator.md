# A load generator whose answers can be recomputed

**Problem.** The benchmark must check every answer over a billion records, on several machines, against seven products.
Remembering what was sent would take more memory than the store under test. And stored bytes are most of the bill, so data
that compresses too well would flatter every later result.

**Choice.** Every record is a pure function of the flags and its number. A stream's record `n` falls at a random instant of
its `n`th period, so a count over any window takes constant time for each stream.

## Counters

A counter is a running sum, which is not random access. Three ways were considered, and only the last was built.

| Option | Verdict |
| --- | --- |
| Keep each series' state | Checking one old sample means replaying its history, and generators cannot share the work freely. |
| `rate * n + noise(n)` | Random access, but the noise never accumulates. A codec that fits a line would win on data that no real counter gives. |
| Give each block of 64 scrapes a total, and split it in halves by coin tosses | Six steps a value. Increments inside a block are those of a Poisson process with that total, and never negative. |

One core makes 3.2M to 4.9M remote-write samples a second (the range is a busy and a quiet machine), 1.0M to 1.4M lines and
1.1M spans, before compression (`cargo run --release -p treering-load --example generate`).

## Is the data honest?

The test is what the peers store, against what they stored on earlier, independently made data. This is 12 minutes at a
scale of 0.02: 360k series of 120 samples, 3.6M lines and 5.7M spans, on a shared 32-vCPU machine.

| Peer | Bytes a record, index included | On the earlier data |
| --- | --- | --- |
| VictoriaMetrics | 2.96 | 2.17 |
| Mimir | 3.59 | 2.73 |
| VictoriaLogs | 54.3 | 56 |
| Loki | 53.0 | 52 |
| VictoriaTraces | 81.0 | 83 |
| Tempo | 130 (compaction unfinished) | 106 |

Samples are a third heavier than before, and were left so. The first draft's lines were 261 bytes and its spans 328; fewer
trace ids and more attributes brought them to 243 and 407. No figure of Treering's was looked at while tuning.

One weakness remains. Text comes from a small vocabulary, with 40 statements a service, so a codec that learns templates does
better here than it would on real logs.

## What the checks had to learn

The expected answers were proved on the peers before they were used on Treering.

- `rate` has two definitions. Prometheus extrapolates to the window's edges, and VictoriaMetrics takes the slope from the
  sample before it. A tolerance wide enough for both would hide a lost sample, so both are implemented, to one part in 10⁹.
- `count_over_time({job="x"})` is an error in PromQL, because dropping the name makes series collide. The audit counts each
  metric name apart.
- Tempo first appeared to store 280 bytes a span. It keeps compacted blocks for an hour, and the directory's size counted
  them. That error would have favoured Treering, and blocks marked for deletion are now left out.
- Treering's first bill was $42,000, because a 40-second run's write-ahead log was billed as if it were kept for 30 days.
  Leaving the log out would have billed unflushed data as free. So there is no bill until the log is gone.
- A test caught latency being measured from the generator's own start when that was after the data's start, which hid the
  backlog of a late part.
- Two disagreements with peers were not run to ground. Tempo once counted 951 of a service's 959 spans, on data at the edge
  of its two-minute ingestion slack; it did not recur with the slack raised. VictoriaLogs gave 7 of 246 dashboards a wrong
  answer 10 s after acknowledgment while streams churned, and a right audit afterwards. Peers' dashboards now lag by 45 s.
