# The supplied agents' configurations lost records in an outage

**Found by** an outside reading of the agents' sources.

**How it showed.** No agent was run. By those sources, Alloy dropped lines after 200 s of an outage, and the Collector after 30 minutes. Both lost their queues at a restart, having saved the files' offsets.
And a real node answered 8,192 histogram points of 73 bounds with 413, on which the Collector drops the batch.

**Cause.** The queues were in memory, and retries ended. A batch processor acknowledged records before they were queued, and counted points and not bytes.

**Fix.** The OTLP exporters have a queue on disk that blocks when it is full, batch by bytes behind it, and retry for ever. Alloy's `loki.write` retries for ever too.
The settings were checked against the Collector at 9ad9b8f7 and Alloy at 248936b5, and those of the Collector's file receiver against its documentation.

**Test.** `the_supplied_agents_queue_on_disk_retry_for_ever_and_batch_by_bytes` reads the files. The agents have still not been run.

**Cost.** Up to 2 GiB of disk for each signal. The Collector must be a contrib or k8s build, and Alloy needs `--stability.level=public-preview`. A single record of over 4 MiB does not fit a batch.
A queue that is read after a restart may be batched anew, which [doubles whole-second lines](rebatched-whole-seconds-double.md) that have neither a position nor an observed time.
`loki.write` still queues in memory, since its log on disk is experimental, and a file receiver can lose the lines that it holds at a crash unless its feature gate is set.
