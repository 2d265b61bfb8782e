# Translating OTLP without merging or losing anything

## JSON

**Problem.** OTLP's JSON is protobuf's JSON, except that ids are hex. The first plan was the `serde` feature of
`opentelemetry-proto`. Reading its generated source showed why not: a metric's data and a point's value are `Option` fields
under `#[serde(flatten)]`, and serde turns any error beneath such a field into `None`. A point with `"asDouble": "NaN"`, or
an exemplar with no `spanId`, would lose its value or its whole metric, with a 200 in reply. That breaks "never dropped
silently".

| Option | Verdict |
| --- | --- |
| The crate's `serde` forms | Silent loss, as above |
| A JSON decoder for each signal | A second copy of every translation rule |
| `prost-reflect` over the crate's descriptors, then the protobuf decoder | Chosen at first: an error has a line and column, and a span sent once as JSON and once as protobuf is one span. But it builds a tree, with a map for every object |
| The same descriptors, writing protobuf as the JSON is read | Chosen. It keeps both gains, and peaks at under 3 times the size of its text |

One value of the wrong type used to fail the whole body. Isolating each record as raw text scans the body once for each level of
nesting, so it is only the second try, after the plain reading has failed. A sound request pays nothing.

## Delta temporality

Adding deltas up on the way in needs state that a retry or a takeover corrupts. Refusing them, as Prometheus does by
default, is safe but leaves users of delta-only SDKs with nothing. Treering stores each delta point as a sample at its own
time, which is idempotent. The name gets no `_total`, so that nobody is invited to take its `rate`; `sum_over_time` gives the
total.

### Two deltas in one millisecond

A sample is known by its series and millisecond, so +1 and +1 sent 0.3 ms apart summed to 1, with status 200. They may come in
separate requests, through different gateways, and be resent in any company.

| Option | Verdict |
| --- | --- |
| Add up those of one request | Misses separate requests, and a re-batched resend conflicts or counts twice. |
| A label with the nanoseconds | A new series for every point. |
| That label only where start and end share a millisecond | Stateless and free for SDKs, but wrong for senders that state no start, and a new series for each event of those that set start to end. |
| Put the nanoseconds in the value's low bits, to force a conflict | Changes values, and only refuses. |
| Nanosecond times in the sample store | Every sample pays for a rare case. |
| A claim written beside the sample, in one round trip | Two gateways can each win one of the two writes, and the loser's retry then counts twice. |
| **Claim the millisecond first, and move the loser** | Chosen. |

The claim is a sample of a hidden series whose value is a 32-bit fingerprint of the point, so the store's own rule, that the first
value stays, does the arbitration, durably and with no new state in any node. A loser tries milliseconds that its fingerprint draws,
within 16, 128 and 1,024 ms before its own, so many losers settle in one round and not in one round each. The cost falls on deltas only:
one more round trip, one more series, and about four bytes a point.

## Sources

Prometheus keeps only `job` and `instance` of a resource. Two pods with no `service.instance.id` then wrote one counter in turns, and
`sum(rate())` gave 643 for 2. The scope was dropped too.

| Option | Verdict |
| --- | --- |
| Promote a list of well-known attributes by default | Sources can differ in any attribute, such as `process.pid`. |
| Promote all | Distinct, but some thirty labels on every series. It is there as `--otlp-promote '*'`. |
| Make up `instance` where there is none | Needed for joins on `target_info`, but not enough: collectors give several resources one id. |
| **That, and a hash of the resource as one label** | Chosen. |

Names can collide too: `a.b` and `a_b`, or `1` and `"1"`. Both spellings are common, so neither can always be marked without breaking the usual
dashboards. A gateway can only see a collision inside one request, which is where an SDK puts all its streams. Marking only the later
stream would swap the two whenever the SDK's order changes, so the request was decoded again and all of them were marked.
That made labels depend on batching, so [the bucket now remembers spellings](bugs/stream-id-counts-twice.md).
Letters of other scripts used to become `_`, so `cpu.温度` and `cpu.湿度` were one metric. Both query languages can name them, so they stay.

## `target_info`

Prometheus writes it at intervals between a request's first and last point, which depends on how points were batched.
Treering writes it at each time that the resource has a point, so a re-batched retry stores nothing new.
