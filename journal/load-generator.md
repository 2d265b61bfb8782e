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

## Several generators

**Problem.** In the first full incident, 2 of 3,854 dashboards differed from their expected answers while generators were 22 to
41 s behind. Each part ended its dashboards 10 s before its own acknowledged time, and trusted the others to be that far.

Pausing one of two parts for 30 s reproduced it, on a healthy cluster. The two answers themselves were not kept, so this shows a
sufficient cause and not that it was the only one. A wrong answer is now printed whole.

| Check | Wrong dashboards | Audit |
| --- | --- | --- |
| 10 s of trust, no pause | 0 of 1,144 | exact |
| 10 s of trust, one part paused | 141 of the other part's 569 | exact |
| Shared progress, one part paused | 0 of 1,036 | exact |

| Option | Verdict |
| --- | --- |
| A longer lag | Still a guess, and blind to a record that shows up late. |
| Each part checks only its own records | A service's pods are spread over all parts, so the queries would stop being a dashboard's. |
| Pass progress through the store under test | The check would rest on what it checks. |
| Tell part 1, and hear the others in reply | Built. Old news is a lower bound, so it is sound under any delay, and it needs no lag at all. |

**Percentiles.** The first plots showed the worst part's p99 in the median second, which is no percentile of anything. Parts now
keep a histogram for each second, which add up. Latencies were also filed under the second of the answer, which moves a stall
into the next phase, so they now go under the second in which they were due.

A wrong guess: "all 48 are writing" was first read from the growth of each node's log. In a trial, new nodes seemed to write
10 s after joining, two minutes before their epoch began: they were logging introduced series. It comes from the status now.

## The generator's cost

Seven 4-core generators were saturated at the peak, and encoding was the suspect. But the whole peak takes about 14 cores on a
machine with cheap page faults and loopback sockets. It is also 600 MB/s of bodies (43 bytes a sample, 122 a line, 96 a span), or
85 MB/s on each 110 MB/s link, and those machines need 4 s for each GB of fresh memory. Which of these two weighed more was not
measured.

Bodies are now written one at a time into a buffer that lasts, and compressed while they are in the cache. A pod's labels are
encoded once for each request. Freed memory is kept. This is a twelfth of the peak for 40 s, in two runs without link-time
optimisation, and the bodies' checksums are equal:

| | CPU | Fresh memory | Peak memory |
| --- | --- | --- | --- |
| Before | 46 to 49 s | 730 MB | 350 MB |
| After | 40 to 41 s | 140 MB | 145 MB |

Snappy and deflate are about 40% of what is left, and any faster compressor would change the bytes that the server gets. The
rest is flat. The profile also showed that gzip had lost its SIMD in the whole binary, when an unrelated feature was dropped.

Health checks were a hidden load: six pools in each of ten parts would ask 48 nodes 5,800 times a second. They share one now.

## The audit

The full incident's audit was 23,800 counting queries for samples alone, four at a time, and one query for all spans. Most
covered 500 series. Larger groups make about 1,800, which the parts share, two in flight for each node. The largest service's
1.5M buckets are counted one `le` at a time, and spans in slices of time. On 8.6M series and three nodes of three cores,
the audit of samples fell from 23 s to 10 s, where the nodes' cores bound it. It was not timed on a large cluster.

Reading the spot checks for a surge showed three gaps. A pod that had not started yet gave an empty, passing check. Traces came
only from the lanes that ran from the start. And two of a service's 21,000 pods can share an address, which would have failed a
right answer.

## The local store's own delay

A body was collected in the socket's buffers, copied into a new allocation, and given back to the kernel after its deletion. Now
it is copied once, into 32 KiB blocks that a background thread has touched, and that are reused. For 1,275 MB of PUTs among
deletions, fresh memory fell from 429 to 64 MB and CPU from 3.3 to 2.5 s, and the peak rose from 1.1 to 1.4 GB for the spare
blocks. Where page faults are cheap the median delay did not change (3 ms, seen from the client), and the p99 was 17 ms before
and 24 ms after, on a busy machine.

The new figure paid off at once. A run on a disk that compilers were using had slow acknowledgments, and the store's own p99
of 2 s showed why.
