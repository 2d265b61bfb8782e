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

## The data and the method, at `025adb94`

| | Shape |
| --- | --- |
| Services | Pods and traces fall off as 1/rank. A pod lives about 4 hours (`--pod-lifetime`). |
| Metrics | 200 series a pod with 8 to 11 labels, scraped every 6 s, a quarter of the time up to 30 ms late. 56% belong to classic histograms. The rest are Poisson counters, noisy gauges, constants and full-precision floats. |
| Logs | One stream a pod, 243 bytes a line: JSON, logfmt, access log, Java with stack traces, and klog. They hold random ids, and the ids of traces that are sent. |
| Traces | Call trees with semantic-convention attributes, events and errors, about 410 bytes a span. Each pod exports its own spans, so a trace is spread over requests. |

Senders retry the statuses that the protocol's usual agent retries, with the same bytes and that agent's time-out, backing
off from 30 ms to 5 s, until `--give-up`.

Requests go to each `--url` in turn, as behind a load balancer, so list nodes that will join later too. Each address's `/ready`
is checked twice a second.

| An address that | Gets new requests | Its requests in flight |
| --- | --- | --- |
| has not passed a check yet, or answers with a 5xx | no | finish |
| refuses connections | no | go to another |
| leaves a check unanswered for 2 s | no | go to another at once |

Queries move on in the same way, and their time includes the wait. `moved_on` counts those that an address had taken before it
died or fell silent, and the timeline's `healthy_write_max_ms` and `healthy_query_max_ms` leave those out. With no address up, all are tried.

The parts tell each other ten times a second how far they have been acknowledged. Answers are checked as far as the slowest part
has come, and settling and the audit wait for it. Without `--meet` a part asks no queries. Each asks its share of them, or its own `--dashboards`, and
part 1 measures the nodes and the stores.

The audit's counting queries are dealt out among the parts, and each reads back its own 50 of everything. It can also run later,
with any number of parts: give `--steps audit`, and add its records to `--report`.

`--report` adds up the records, also of a run that was stopped or is still going. A record holds a histogram for each second,
rounded up to three digits, so percentiles are those of all requests of all parts. A latency belongs to the second in which its
request was due, and a rate to the second of the answer. `most_behind_s` is the age of the oldest unanswered request.

The `generator` and `store` lines show whether an instrument held the run back. `is_a_limit` is true if the busiest one used over
85% of its cores, if `own_delay_ms` has a p99 over 25 ms, or if a store was full. Compare `busiest_mb_per_second` with the machines' links too.

| Figure | Meaning |
| --- | --- |
| The generator's `own_delay_ms` | From when a batch was due and its agent was free, until it was handed to the HTTP client. It is part of the latency. |
| The store's `own_delay_ms` | What the store took beyond the injected latency. |
| The store's `upload_ms` | How long bodies took to arrive, before that latency starts. |

The first 20 wrong answers are printed at once, with the address, the query, and the expected and actual values side by side.
The audit keeps two queries in flight for each address that is up (`--audit-in-flight`), or eight times as many of small tenants. One that gets an error is asked
again at the end, alone, and after a 503 up to six more times, backing off from 1 s. Each repeat counts in `asked_again`; a wrong
answer is final. The audit prints its progress every 5 s.

Treering gets one counting query for each metric and billion samples, so that each reads different blocks. The peers get
pieces of at most 20M samples, to fit their default limits. A whole query that keeps failing, as on a node with little memory, is
replaced by pieces too, and shows as `asked_in_pieces`.

Each repeat picks another service, id or time range where the query has one (`--only` picks one kind). `--caches cold` empties
every node's caches before each; `disk`, `warm` and `results` first ask it once, untimed. `first_ms` is the first repeat. With few repeats, p99 is the slowest. The `sum(rate)` and
`histogram_quantile` queries are range queries over the last 120 scrapes; the 100k-series one needs `--scale 0.016` or more
to find that many. `most_requests` counts the store's GETs, HEADs and LISTs during a query, including the nodes' polling.

## Use and the bill

| Figure | Source |
| --- | --- |
| CPU and memory | `--pid` or `--cluster`; otherwise `process_cpu_seconds_total` and `process_resident_memory_bytes` at each address's `/metrics`. From the first write to the end of `--settle`, dashboards included. The store's own process does not count. Nodes are read each second: one that joins or restarts counts from its start, and one that dies until its last reading. |
| Stored bytes | The growth of `/_stats` (`--store-url`, summed) or of `--data-dir`, after `--settle`. Blocks that Tempo or Mimir has marked for deletion are left out. |
| Requests | `/_stats`, while sending. |

Until Treering's write-ahead log is under 1% of the stored bytes, storage is billed at `bytes_in_files`: what a record of each signal takes in the files
that its manifests list. Flushed files are larger than compacted ones, so settle for six minutes. Other figures per record need a run with one of `--signals`.

`scripts/bill target/release/treering 9400 1 400` runs all of Larkspur on twelve nodes for 400 s. It ends with the bill by part, and the requests by kind of object.

The bill scales CPU, stored bytes and requests by Larkspur's rate of records, and peak memory by its series, for 30 days.
Prices are $25 a core, $3.30 a GiB of memory, $0.023 a GB in a bucket ($0.08 on disk, for Victoria), $5 a million PUTs or
LISTs, and $0.40 a million GETs or HEADs. A small or short run overstates every product's fixed costs, above all its memory and
its series index, so compare only equal runs. Most of Treering's requests follow its writers and not its load, so a second
total scales them to 12 writers instead. With `--machine 3,8` a third is the bill **as provisioned**, which pays for those writers' whole
machines. The bytes between nodes are stated beside it, with their price over three zones. A phase's bill uses its own CPU, memory and requests, and the whole run's bytes a record. Its series are the
most that were being sent in it.

`grafana` is Mimir, Loki and Tempo. `victoria` is VictoriaMetrics, VictoriaLogs (asked in LogsQL, storing raw lines) and
VictoriaTraces (asked through its Jaeger API, and checked on ids, names and start times only). VictoriaMetrics is checked
against its own definition of `rate`, and may round raw values.

After sending, the benchmark calls each peer's flush endpoint, and Victoria's forced merge; Tempo has none. It turns
VictoriaMetrics' and Mimir's result caches off, as it does Treering's. Raise the peers' ingestion limits first, and set VictoriaMetrics'
`-search.latencyOffset=0s`.

## The local store's own delay

A body was collected in the socket's buffers, copied into a new allocation, and given back to the kernel after its deletion. Now
it is copied once, into 32 KiB blocks that a background thread has touched, and that are reused. For 1,275 MB of PUTs among
deletions, fresh memory fell from 429 to 64 MB and CPU from 3.3 to 2.5 s, and the peak rose from 1.1 to 1.4 GB for the spare
blocks. Where page faults are cheap the median delay did not change (3 ms, seen from the client), and the p99 was 17 ms before
and 24 ms after, on a busy machine.

The new figure paid off at once. A run on a disk that compilers were using had slow acknowledgments, and the store's own p99
of 2 s showed why.
