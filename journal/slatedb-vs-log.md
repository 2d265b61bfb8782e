# SlateDB against a bare conditional log

The question: should each range's database be a SlateDB? `experiments/slatedb-vs-log` measured it. SlateDB 0.18, release build, an in-memory store with a uniform 20 to 200 ms delay,
runs of about a minute on shared cores. The log builds no queryable files and SlateDB does, so the CPU and byte figures
flatter the log. Not measured: real S3, throttling, steady compaction, queries, and SlateDB's pluggable WAL.

| | SlateDB | Pipelined put-if-absent log |
| --- | --- | --- |
| One key per sample, samples per CPU-second | 80k to 140k | not tried |
| Batches at 50 MB/s, 100 ms interval: ack p50 / p99 | 229 / 631 ms (219 / 541 with trivial-move compaction) | 165 / 285 ms |
| The same: PUTs a second | 25 (16) | 10 |
| The same: bytes written per byte | 4.8 (2.2) | 1.0 |
| The same against MinIO: CPU-seconds a GB | 9.7 (trivial move) | 2.0 |
| Log at a 250 ms interval: ack p50 / p99 | | 248 / 427 ms, 4 PUTs a second |
| 2% of requests 1 s slower: ack p99 | 1,477 ms | 1,184 ms; 440 ms hedged |
| Create | 2.5 s, 34 requests | 0.1 s, 1 request |
| Take over from a live writer | 7.1 s; 84 s if that writer polls its manifest every 30 s | 0.63 s, sealing 16 slots at once; slot by slot, 1 of 10 never caught it in 20 s |
| Idle requests a second | 3.2 a writer, 1.2 a reader | 0 |
| Writer frozen, fence kept | nothing lost in 300 trials | nothing lost in 50 |
| Writer frozen, fence deleted | loss in 100 of 100 | loss in 50 of 50 |

A separate, smaller test (not in `src/`) found that a SlateDB successor whose clock is 90 s behind opens but cannot write,
that a fenced writer serves stale reads without an error, and that readers lag by 3 to 8 s with no call to refresh.

The expectation beforehand was that SlateDB with one value per batch would do. Its fencing is sound, but it writes one WAL
object at a time and takes over too slowly for senders that give up in 5 to 10 s. The price of the log is that the
manifest, compaction, deletion and their proofs are ours. SlateDB's RFC 0026 is worth reading for those.

## Local S3 servers: 32 clients race on one key

| Server | Rounds with exactly one winner (create / swap) | Notes |
| --- | --- | --- |
| MinIO 2025-01-20 | 1000 / 1000 of 1000 | accepts `If-Match` on a missing key; about 500 MB/s on 5 cores |
| SeaweedFS 4.18 | all | losers stall for seconds; earlier versions let every racer win |
| `s3s-fs` 0.14.1 | **1 / 0** of 1000 | checks, then renames, without a lock: useless for fencing tests |
| `s3s-fs` with a lock per key | 1000 / 1000 | about 960 MB/s on 5.5 cores |
