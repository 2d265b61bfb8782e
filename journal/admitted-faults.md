# The faults that 0.3.0 admitted

Its journal and manual owned up to these. Each was compared with today's code and entries, by reading, except where a test is named.

**Fixed** and **no fix** link to their entries. An **assumption** is stated in the manual, and breaks no promise. **Open** breaks one, or is not shown to be mended.

## Loss

| Fault | State |
| --- | --- |
| The loss of a log's last slots, or of a whole log, went unnoticed | [Fixed, but for slots stored just before a crash](bugs/last-slot-lost-unnoticed.md), which is open |
| Identical whole-second lines, each alone in its request, count once | [No fix](bugs/identical-lines-merged.md), where the requests are the same |
| So do identical lines with one finer time, in separate requests | [No fix](bugs/identical-lines-merged.md) |
| OTLP streams that differ only in spelling were one series | [Fixed](bugs/stream-id-counts-twice.md), but for the two cases that it lists, which are open |
| A lost file of marks hid a late sample | [Fixed](bugs/restored-marks-hide-late-samples.md) |
| There is one copy of each file and slot | Assumption: the store is durable. Queries fail by name. |
| Two deltas of one series with the same start, end and value are one | [Fixed in one request, and no fix across requests](bugs/aligned-deltas-merge.md). Two different ones in a millisecond share a fingerprint once in 2^32. |
| The built-in store does not survive a power cut | Assumption: it is not for production |
| Without TLS, a damaged PUT was acknowledged | [Fixed](bugs/damaged-put-acknowledged.md) |
| The probe at start-up can pass a store that checks a condition and writes later | Assumption: the store honours conditions. No probe can prove it, since such a store answers as a sound one whenever the race misses. |
| MinIO's `If-Match` creates a missing object | No fault found: `nor_on_a_store_whose_if_match_creates_a_missing_object` deletes manifests among crashes and pauses, and loses nothing. A deleted map was not tried. |

## Wrong answers

| Fault | State |
| --- | --- |
| Whole-second lines that are resent in other batches count twice | [No fix](bugs/rebatched-whole-seconds-double.md), unless they have fine observed times |
| So do a fine clock's lines that all fall on a whole second | [No fix](bugs/rebatched-whole-seconds-double.md) |
| An unchanged resend of such lines across the upgrade from 0.2.1 counted twice | [Fixed](bugs/rebatched-whole-seconds-double.md) |
| A node that was paused with its clock answered stale | Fixed, [alone](bugs/lone-frozen-node-answers-stale.md) and [with others](bugs/two-frozen-nodes-answer-stale.md) |
| Samples stored before a label named replicas read as two series | Assumption: the setting applies as samples are written |
| An HA replica that lags by over 200 s can step a counter back | Assumption, of the lag. Restarts are [fixed where the lag can be measured](bugs/ha-restart-after-switch-steps-counter-back.md), and open elsewhere. |
| An HA gauge lost samples at a switch | [Fixed](bugs/ha-gauge-loses-fillers.md). That the second replica stands in until the first's samples arrive is an assumption. |
| The later of two deltas in a millisecond is stored up to a second earlier, or refused | Assumption. It counts once, and the refusal is explicit. |
| A raised retention shows expired records beside holes | Assumption: what is past the retention may be gone |
| Wrong answers in the collapsed incident were not all read | See [the incident](bugs/incident-collapse.md) |
| Nor were those of a check with a retention of 10 minutes | See [the outside check](outside-check.md) |
| A tail names a line that is over 5 minutes late as dropped | [Open](bugs/tail-ignores-old-lines.md) |
| Tag names came from spans outside the range | No longer: the model test of traces compares them by range. Which values come past `limit` is arbitrary, as the manual says. |
| The query languages differ from their originals in listed ways | Assumption |
| Text that is not UTF-8, colliding attributes and very fine histograms are changed on the way in | Assumption. That lines which differed only in such bytes merged is [fixed](bugs/lines-merge-in-bytes-that-are-no-text.md). |
| A query without a time uses its node's clock | Assumption |

## Crashes and stalls

| Fault | State |
| --- | --- |
| A cutover at peak load collapsed the cluster, and the collapse outlasted its load | See [the incident](bugs/incident-collapse.md) |
| So did small writers, a writer short of CPU, and one range a writer | The same. Writers that are far short of cores [still do](bugs/collapse-short-of-cores.md). |
| A burst of new series puts senders 18 to 30 s behind | Assumption: writes may be delayed. Not measured again. |
| When many nodes leave, the rest may refuse spans for some seconds | Assumption: they can carry the load. The refusal is a 503. |
| Resent samples that were flushed are checked 32 at a time | Assumption: the rest get 503 |
| Memory could pass its limit | Many causes are fixed, as in [flushes](bugs/many-span-keys-crash-loop.md) and [compactions](bugs/log-compaction-memory.md). So are [connections](bugs/connections-pass-memory.md). |
| If three attempts at a slot all vanish, its log waits 10 s | Assumption: availability during a fault is not promised, and no lease moves. More copies would add to the load of a store that is only slow. |
| Without both manifests, or without the map, writes stop until someone acts | Assumption: the bucket is not damaged |
| A lost slot failed every signal for all times | [Fixed](bugs/damaged-last-slot-blocks-new-reads.md). That it fails reads of whole traces has [no fix](bugs/lost-span-file-blocks-new-traces.md). |
| Spans whose keys all differ are slow | Assumption. Their memory is [fixed](bugs/many-span-keys-crash-loop.md). |
| Some queries can only time out | Assumption: a query is complete or it fails |
| Nodes that other programs starve lose their leases | Assumption: recovery needs CPU to spare |
| A panic aborts the node, and one could not start a thread | The first is by design. The second was [the check's frozen clock](outside-check.md). |
| A node exits at start if it cannot reach the store | Assumption |

## Security

| Fault | State |
| --- | --- |
| An HTTP/2 client that read nothing held query memory | [Fixed](bugs/unread-http2-reply-holds-memory.md) |
| Without TLS, tokens and the nodes' proof travel in the clear | Assumption |
| Whoever reads the prefix has all data and the secret | Assumption |
| Metrics, readiness and the page's files need no credentials | Assumption |
| The built-in store's secret is public | Assumption: it is not for production |
| A rule could give its alert another tenant's name | [Fixed](bugs/rules-tenant-resolves-anothers-alert.md) |
| A late sender voids other tenants' kept results | Assumption: it costs time only |
| A sender with a fast clock delays a cutover | [Open](bugs/fast-sender-delays-cutover.md) |

## Other promises

| Fault | State |
| --- | --- |
| A trace search took 3.35 s in a rolling restart, of 2 s promised | [Open](bugs/cold-trace-queries-outwait-restart.md) |
| Failover under heavy load takes over 3.5 s | [Fixed for many ranges](bugs/many-ranges-slow-failover.md), and [open](bugs/failover-under-load.md) for a heavy load |
| Cold queries delay writes on a slow link | [Open](bugs/cold-queries-delay-writes.md) |
| A busy owner sheds queries while others idle | Assumption: they get 503 |
| Recording rules left holes | [Fixed](bugs/skipped-times-leave-holes.md), but for [slow senders](bugs/catch-up-before-senders.md) |
| Rules buffer only so much, and start afresh after an hour | Assumption |
| After a 503, a rule file may be stored in part | Assumption, as for any write that is not acknowledged. Sending it again completes it. |
| An object of rule groups has no spare | Assumption: the store is durable. The APIs name it, and other groups go on. |
| A tenant can hold twice its series after a cutover, and more streams after a takeover | Assumption: nobody is refused within a limit for it. But see [a runaway service](bugs/restart-refuses-established-streams.md). |
| A tenant within its limit was refused for good | [Open](bugs/shared-series-limit-refuses-for-good.md) |
| A paused writer reported a loss falsely | [Fixed](bugs/paused-owner-reports-false-loss.md) |
| A node that the coordinator cannot reach, or that stalls, loses its databases | Assumption: they move, and nothing is lost |
| An SDK that exports directly drops spans past 1,500 a second | Assumption: they were never sent. The manual says to use a collector. |
| The upgrade from 0.2.1 stops every node, and changes OTLP labels | Assumption. A resend across it has [no exact fix](bugs/upgrade-resend-doubles-otlp.md). |
| Two kinds of trace query became slower | No promise, and not measured again |
| There is no deletion or retention by tenant | No promise |
| The manual was out of date on the ruler, the floor and the map's writes | Fixed |

## What is not settled

These are neither fixed, nor shown to have no fix, nor among the README's known issues with a test of their own.

| Fault | What is lacking |
| --- | --- |
| The collapse at a cutover at peak load, with one writer short of CPU, or with one range a writer | The first recovers only at 2% of the size. The others were not run again. The test of starved writers covers none of them. |
| The wrong answers of the collapsed incident, and of run 43001 | Their like has since had no wrong answer. The runs themselves were never explained in full. |
| A burst of new series, the leaving of many nodes, and slower trace queries | Not measured again |
| Three vanished attempts at a slot, and a store that passes the probe but checks conditions late | Argued above, and not tested |
| Every other assumption above | It is a stated limit, and behaves as it did. |
| The benchmark leaves some answers unchecked, and the outside check sends no wrong credentials or oversized requests | Unchanged |
| The outside check does not raise the retention, and is weak for doubles while writes are in flight | Unchanged |
| Conformance tests skip without their corpus, and 24 evaluations need start timestamps | Unchanged |
| A drain, the times of one-way cuts and splits, and uploads under throttling are only simulated | Unchanged |
| No run on a cloud, Kubernetes, Docker or Grafana's server, or for 30 days at full size | Unchanged |

The manual of 0.3.0 contradicted itself or its aims in 23 places. Where it still states a limit beside a promise, the promise stands and the limit is a known issue: the incident,
resent lines, a log's last slots, a fast sender, large tenants on one writer, late lines in a tail, and a failover under load. One more rests on an assumption: a file outlives
every query only if all nodes have the same `--query-timeout`.

The tests that it admitted to weakening have [their own entry](weakened-tests.md).
