# OTLP streams that translate alike counted twice, or merged

**Found by** the outside test of clients. A counter had one stream with `tier=""` and one without. Sent together and then apart, a sum of
507 read 1,014. The project already knew the other half: always apart, such streams were one series.

**Cause.** `otel_stream_id` was added only when both streams were in one request, so a stream's labels depended on its company.

**Fix.** The bucket holds the first spelling of each translation (`ingest/spellings`), and any other is marked. Entries never change, so every
gateway gives a stream the same labels in any request. Loki's label names had the merge too, and use the same objects.

| Option | Verdict |
| --- | --- |
| Always mark one spelling, with no state | `a.b` and `a_b` are both common. Most series would change at the upgrade, and a resend across it would double |
| A hidden label on every series | The same, and a retry by remote write would count twice |
| Claims in hidden series, as for deltas | A claim has a time, so the first could change as claims expire, and each needs renewing |
| A first for every series | Exact, but grows with every pod |
| One object for a tenant, without units and empty values | An earlier draft. It left the very case that was found, and marked one service for another's spelling |
| **A first for each job, scope, metric and set of label names, in 256 objects** | Chosen |

Three details keep labels as they were wherever streams do not collide, or always came together:

- Where several spellings come in a metric's first request, as with a code that is a number or `"unknown"`, each series gets an entry of its
  own. Only the series that collide are marked, with the id that d01889f gave them.
- A later spelling's id hashes only the half that differs, the metric's or the labels'. So `errors / calls` still matches after an attribute changes type.
- Loki's streams ask only if a name has an underscore and is none of OTLP's stream labels.

A `service.name` or `service.instance.id` of `1` and of `"1"` merged even in one request, and are now apart.

**Tests.** In `e2e/translation.rs`: seven kinds of lookalike in three histories through two nodes, a marked pair that still divides, and Loki's
names. `spellings/stored.rs` races eight gateways, and damages the object.

**Cost.** A metric's first request waits for a GET and a PUT, and is decoded twice. With 3,000 new services of ten metrics on three nodes, and a store of 20 to
200 ms, the first 600 requests took 0.67 s at the median and 1.7 s at p99, against 0.32 and 0.65 s on d01889f, and none failed. The next 600 took the same on both (one run, a debug
build against a release). A gateway that cannot reach the bucket answers 503 to a metric that it has not met. A new gateway makes up to 256 GETs for each tenant, and keeps
up to 50 MB of entries. A spelling that comes second is marked even if its series never meet the first's, as when two versions of a service differ. Such
series change labels at the upgrade, and a resend of them across it counts twice. The objects have no spare: if one is lost while no gateway remembers it, two lookalikes may swap.

A log line's metadata [has no mark](lines-merge-in-spelling-of-metadata.md), which is open.

**Replaced** by [translating with no state](../otlp-names.md).
