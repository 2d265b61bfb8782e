# OTLP JSON goes through descriptors, and deltas are stored as they come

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

Hex ids need no special parser: 16 or 32 hex digits are valid base64, so they are read as 12 or 24 bytes, and encoding those
again gives back the digits.

## Delta temporality

Adding deltas up on the way in needs state that a retry or a takeover corrupts. Refusing them, as Prometheus does by
default, is safe but leaves users of delta-only SDKs with nothing. Treering stores each delta point as a sample at its own
time, which is idempotent. The name gets no `_total`, so that nobody is invited to take its `rate`; `sum_over_time` gives the
total.

## `target_info`

Prometheus writes it at intervals between a request's first and last point, which depends on how points were batched.
Treering writes it at each time that the resource has a point, so a re-batched retry stores nothing new.
