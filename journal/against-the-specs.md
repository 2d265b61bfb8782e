# Against the specifications

The tests showed that Treering agrees with its own store and its own load generator, which were written from the same reading
of the protocols. So the code was read again beside what it relies on, and then run with other people's programs.

Read: the source of `object_store` 0.14.3 (retries, conditional PUTs, ranged GETs, listings and deletes for S3, GCS and Azure,
and the S3 builder), OTLP's specification, remote write 2.0's, and Loki's push handler. Remote write 1.0 was checked only with
real senders. What the clouds themselves do is taken from `object_store`'s comments and [damage.md](damage.md#the-stores), or
where marked from memory, and no cloud was run.

## Mismatches

| Source | What it says | What Treering did | Now |
| --- | --- | --- | --- |
| `object_store` | `AWS_ENDPOINT_URL_S3` outranks every other endpoint | `treering dev` cleared the `AWS_*` variables for its nodes but not for itself, so it would have tried to create its map in the user's own store. `serve` did not allow a plain HTTP endpoint under that name. | `dev` reads none of them, and bypasses `HTTP_PROXY` |
| `object_store` | A wrong region is a 301 without `Location`, reported with no status | Taken for no answer, and retried for ten minutes | Stops at once, and names `AWS_REGION` |
| `object_store` | A range past the end is a generic error | A truncated file looked like an outage, for ever | After a failed read, one HEAD compares the size |
| `object_store` | 429 is throttling, and 401 and 403 are refused credentials | Only 5xx counted as a failure, so the alert that names credentials could not fire | All but 304, 404, 409 and 412 count |
| S3, from memory | With versioning suspended, a read may have a version id where the write had none | After a 409, the unchanged object would have looked like another's write | Ids are compared only if both are there |
| OTLP | Every 4xx has a `Status` body | 401, 403 and 415 were plain text, and gRPC callers got an HTTP status with no reason | Each protocol's own form |
| The Collector | Offers snappy over gRPC, and snappy streams over HTTP | Refused for good | Taken |
| Remote write 2.0 | An unsupported type gets 415 | JSON got 400, for bad snappy | 415 |

`tonic` has no snappy, and decompressed outside the memory budget. A unary call is a five-byte header and one message, so that
header is now read here, and the message takes the same way as an HTTP body. That removed a codec and the translation of one
status. It also removed, unnoticed at first, the feature by which `tonic` had turned on `flate2`'s vector code for the whole
binary. The workspace now asks for it.

## Agreements

- Conditional writes: 409, 412 and 404 on `If-Match`, and a resend after a 5xx, all end in a read back. GCS compares the
  generation, and Azure answers a create with 409 or 412; `object_store` maps both.
- A listing is not a snapshot. Takeover uses it only as a hint, and reads or seals every slot by name.
- Azure's listing offset is inclusive, and S3 Express has none. `object_store` hides both.
- Files are under 4 GiB and slots far smaller, so one PUT always does.
- OTLP: retryable codes, `Retry-After`, partial success, empty requests, hex ids and unknown fields in JSON, 413, and
  RESOURCE_EXHAUSTED without `RetryInfo`. A connection may have 4,096 streams.
- Loki: raw deflate, snappy with or without its header, and `snappy` on JSON meaning nothing. Making that last one decompress was
  tried and taken back, since Loki takes such a body plain.

## A second reading

This time beside Prometheus's and Loki's receivers, and with requests put to other S3 servers by hand before Treering ran on them.

| Source | What it does | What Treering did | Now |
| --- | --- | --- | --- |
| OTLP | `rejected_data_points` counts points | 42 for 7 histograms, and counted exemplars and `target_info` too | 7 |
| Remote write 2.0 | `Written` counts each kind | Took a refused histogram off the samples | By row |
| Prometheus | Merges schemas 9 to 52 down to 8 | Refused them | Merged, by the code that does it for OTLP |
| Remote write 2.0 | Success means that all was written | A 1.0 body under 2.0's type got 204, and nothing was stored | 400 |
| Loki | Takes `"values": null`, which Go writes for an empty list, and any type but JSON as protobuf | Refused the whole push | Taken |
| SeaweedFS 4.18 | Lists nothing if `start-after` is the folder's own name: 0 of 1,100 keys | Listed every whole folder so. It started, and would never have swept a file or seen a lost slot. | No offset. The simulated store now behaves so, which failed nine tests first. |
| `object_store` | The reply to a HEAD has a size and no body, and reading it is an error | The wrapper that retries files' requests read it, so the HEAD above failed in every real node. Its test had no wrapper. | Not read. The simulated store gives no body either. |
| Any store that checks, then writes | Passes a test of conditions in sequence | Would have started | The probe's writes race, in two fewer round trips. One race of each kind can miss a narrow window. |
| versitygw, by a bug report | Refused a right ETag | Would have blamed the bucket's name or the credentials | Named. Not run on that server. |

**Counting points.** A point's samples go to different databases, so no count from an owner can be turned into points. Sending the
refused rows again one point at a time would need no new message, but a request at its series limit would become thousands. So owners
name the rows, in the tail of their reply, and only refusals pay for it. An owner of 0.2.0 names none, and then each counts as a point.

**Metadata** has no time of its own, and was dated by the gateway's clock. The outside check ran that 90 s ahead, past max-future: the
line was refused, the refusal ignored, and the description remembered as stored. It is now dated by cluster time.

SeaweedFS and MinIO each let exactly one of six racing writes through, in 100 and 150 rounds of each kind. On SeaweedFS each loser waits
a second for a lock. `rclone serve s3` ignores the conditions, and is refused. conda-forge's `vector` is a Python library, and it has no
Telegraf or Fluent Bit.

## Left as it is

- Prometheus refuses an integer histogram whose buckets do not add up to its count. It is stored, as a float one is in both.
- MinIO creates a missing object on `If-Match`, where S3 answers 404. That matters only once someone has deleted a map or manifest.
- Remote write with any type but JSON is read as protobuf, so that a sender with a careless header keeps working.
- UNAVAILABLE has no `RetryInfo`, which is optional.
- If all three attempts at a slot vanish, the log waits 10 s. One simulated run in 60, at 10% failures, had a wait of 10.7 s,
  probably for this reason. A shorter limit would cancel PUTs when a store is merely slow.

## Real programs

[A section below](#the-clients-and-stores-that-have-been-run) has the runs. No package of Grafana, the Collector or Alloy was to be
had, so the Collector and the data sources' back ends were built from their sources, each with a small `main`. The Prometheus
data source was built without its SQL schema feature, and both it and Loki's with stand-ins for the scope types.

They found one difference: Prometheus has a table of native buckets' bounds, which differs from `exp2` in the last digit.

On Azurite 3.37, three nodes ran for 100 s under the outside check, with a kill, a 15 s pause, a restart and two new epochs.
Every promise held, and `fsck` was clean.

## A copy of the bucket

A node on a copy has the original's secret and members. Adding the endpoint to the proof between nodes is simplest, but two
nodes may rightly reach one bucket by different names, and no upgrade could roll. An object that the peer must read back needs a
new message, which an older node cannot answer. The map already shows it: a copy's stands still until its first election, while
the original's members run ahead. So a member is called only once it is seen to follow this bucket's generations.

The first version delayed every join by up to a second, and nodes that started together no longer shared the databases. A map on
which nothing was owned was then trusted at once, on the guess that it lasts too short a time to be copied. That left a copy from those
seconds, or from a cluster without writers, and one whose original stalls until the copy has caught up, as in a failover to a replica.

Having every member read back a new object closes both, but costs a GET for each pair of nodes, up to 115,000 when 480 start. So only
the coordinator does, and only while nothing is owned. The others report their map's nonce beside its generation, in a tail that older
nodes leave out. For those the generation still has to do.

## A cut link

A gateway that cannot reach one healthy writer fails nearly every request. Failing `/ready` is the usual cure, but it must not
take every gateway out when the writer is the one at fault, and a Kubernetes Service leaves open connections where they are,
so their senders would go on failing. The gateway must in any case learn that another member reaches the writer. Knowing that,
it can simply call through that member. In the simulation, with all clients on the cut gateway, no request failed and the longest
wait was 3.2 s in 20 seeds.

Heartbeats are never relayed, so leases and elections are as they were. The outside check found what that missed: requests to
wake a database travel in heartbeats, so they now go through other members when those fail.

That leaves a writer whose heartbeats get out but which nobody can call, as with a wrong `--advertise`. The coordinator could
expel it, but a coordinator whose own calls fail would expel everyone. So the writer tests itself through the relays, and leaves
as at a shutdown. It is the one that can name the fix, too. If packets vanish, this takes up to 25 s in the simulation, of which 10
are the handoff's time limit. A pair of nodes, one of them the coordinator, is covered only if the other is the one at fault.

## Records in logs

Only an engine can read a log record, and a second decoder for `fsck` would repeat three formats. So `fsck` replays the log and
flushes it into memory, and verifies the result like any file. Metrics need their label files beside it. If a running owner
deletes a slot meanwhile, that database's log gets only its checksums checked.

## The clients and stores that have been run

The senders below were built from source and run together, outside the tests, against `treering dev` with three nodes,
credentials and 20 to 200 ms of store latency. During the run one node was killed and another was stopped.

| Sender | Configuration | Result |
| --- | --- | --- |
| OpenTelemetry Collector 0.153, with its OTLP receiver, batch processor and OTLP exporters | The processor and exporter of [otel-collector.yaml](../deploy/agents/otel-collector.yaml) (HTTP, zstd), and the same with gRPC and gzip, gRPC and snappy, HTTP and snappy, and JSON | Each: 300,000 samples, 25,002 lines and 39,770 spans, all found once |
| Prometheus 3's scraper, TSDB and remote-write queues, as Mimir embeds them | The `remote_write` of [prometheus.yml](../deploy/prometheus/prometheus.yml), in 1.0 and 2.0, with native histograms, exemplars and UTF-8 names | 1.6 million samples each, none failed. Eight queries gave the sender's own answers, apart from the last digit of native buckets' bounds. |
| vmagent | Defaults | No request dropped |
| Loki's Go push client | 4 MiB batches, structured metadata | 800,000 lines, all counted |

Against one node without faults, the OpenTelemetry SDK for Node.js 0.223 sent 2,000 spans, lines and measurements by each of JSON, protobuf
and gRPC, and pino-loki 3.0 and winston-loki 6.1 (JSON and protobuf) sent 2,000 lines each. All were counted once.

The back ends of Grafana's Prometheus, Loki and Tempo data sources, as of August 2026, were built from source and given
the settings in [datasources.yaml](../deploy/grafana/datasources.yaml). Their health checks passed, and they read the replies to
about 100 queries and resource calls: every result type, native histograms, exemplars, search tables, TraceQL metrics,
traces by id, errors, and each query of [dashboard.json](../deploy/grafana/dashboard.json).

- MinIO 2025-01-20, SeaweedFS 4.18 and Azurite 3.35 each held three nodes for 150 s under `treering-faults observe`,
  through a kill, a pause, a restart and a kill of all. Every promise held, and `fsck` was clean. `rclone serve s3` 1.73 is refused at start-up.
- With an `http://` S3 endpoint, each body is signed, so that the store refuses one that was damaged on its way. For Azure and GCS, use TLS.

| File | Checked | Not run |
| --- | --- | --- |
| Alerts | `promtool` checks them, and fires each on its fault. Every metric that they name is exported. | |
| `prometheus.yml` | `promtool check config`. Its `remote_write` has been run. | Its DNS discovery |
| Dashboard, data sources | Every query runs, also through the data sources' back ends, and every metric is exported | Grafana's server and pages |
| `otel-collector.yaml` | Its exporter has been run | Its memory limiter, and its queue's size and blocking |
| The chart, `kubernetes/` | `deploy/check.sh` applies them to a real API server, with Kubernetes 1.34 and Helm 4.2 | Pods, KEDA |
| `Dockerfile`, `config.alloy`, `files.alloy`, `otel-collector-files.yaml` | No | Docker, Alloy, the Collector's file receiver |
