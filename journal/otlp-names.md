# OTLP names are translated with no state

**Problem.** `a.b` and `a_b` translate alike, and so do the units `{call}` and `{calls}`. 0.4.0 kept the first spelling of each metric in the bucket, and gave any other the label `otel_stream_id`.
That served the rare service that has both at once, at the cost of the ordinary one that changes from one to the other.

| Trigger, with no fault | 0.4.0 |
| --- | --- |
| A deploy edits a unit's note | A sum of 190 for 100 for five minutes, and `errors / calls` empty for good |
| A pod's label changes | A gauge counts twice for five minutes |
| Six gateways meet new metrics of one job, on a store that takes one write a second to an object | 503, since all swap one object |
| An UpDownCounter has the unit `1` | `_ratio`, unlike Prometheus |
| A point has an attribute `instance` | The join to `target_info` is empty |

The table had also grown three levels of keys, backups, a cache, and a way for one node to make another's PUT.

## Spellings

| Option | Verdict |
| --- | --- |
| A table of first spellings | 0.4.0 |
| A table for each instance | [Built earlier](bugs/spellings-mark-ordinary-streams.md): it doubled a new pod's latency, and filled up |
| A hidden label with the spelling, shown only where series collide | A respelling still starts a new series, and labels would depend on a query's range |
| **One series, as in Prometheus, and a refusal where one export has both** | Built |

An export is one `ResourceMetrics`, and not a request, because a collector's batch may hold a source's last export before a deploy and its first after it. Times are not compared, since an SDK may date each instrument apart.

**Both streams are refused.** Keeping the first would depend on an order that SDKs do not promise. Keeping the one with the lower hash would not, but when that one comes and goes the series
would jump between two counters, and `increase` would be wrong. A hole with a message is not. Deltas could be added up exactly, but one rule for all kinds is easier to state.

Collisions are found on the finished series, by the hash that the batch has computed anyway. So one look-up covers names, units, types, attributes, scopes, and a gauge that is named like a bucket, for which the table needed special keys.
A request that has one is decoded again without those streams.

Two streams that a collector always sends in separate exports do share a series, as in Prometheus. A second point for one millisecond is then [refused, even if equal](otlp-variants.md).

## Sources

A source is all of its resource's attributes, less a fixed list. The list is short on purpose, since every stored series whose resource has a listed attribute changes its id once.

| Left in the identity | Why |
| --- | --- |
| `telemetry.sdk.*`, `service.version`, `os.*` | They do not change while a process runs, and listing them would rename nearly every stored series |
| `process.pid`, `container.id` | They may be all that tells two workers apart |
| Labels of a resource that names no sender | They may be all that tells two pods apart. A merge is wrong for good, and a split for five minutes |

At first `host.name` was enough for labels to be left out. A test from outside then merged two containers of one host that differed only in a label, and two machines named `localhost`.
Now a workload's labels need a named sender, and a host's need that or `host.id`.

A `service.instance.id` of `1` and of `"1"` were kept apart by the table. Now the one that is not text gets `otel_resource_id`.

## The upgrade

A point dated before the identity switch is translated as in 0.4.0. The first plan was to delete the table's reader too. But a respelled delta is ordinary, 0.4.0 stored it with a label, and its resend would then have counted again.
So the reader stays, in 330 lines where the table took 800 with its helper, and only points before the switch or just after it come to it.

Renaming a series at the switch would itself count a gauge twice for five minutes, which is the bug. So a point in those five minutes also writes a stale marker to the series that 0.4.0 would have given it, if that is another.
This needs no state, and a resend writes the same marker. `rate` loses one interval there, as at a restart.

`ingest/tests/otlp/format2.rs` replays random requests that a real 0.4.0 took, with the table that it wrote, and expects every sample in the same series and millisecond. Five more seeds agreed when tried once.
On a real node that was killed and upgraded, three sources' gauges summed to 330 before and after.

`ingest/tests/otlp/names.rs` has the model: 18 sources that must stay apart, 8 streams in two spellings each, resources that change, and shuffled, joined and failing requests. It failed with the list of attributes, the refusal
or the stale markers taken out.

## Speed

`cargo run --release -p treering-ingest --example otlp_metrics_speed` translates a collector's batch of 5,000 points 200 times. The machine was busy, so these are each run's fastest request, in ns a point.
Four runs of each version alternated.

| | 0.4.0 | Now |
| --- | --- | --- |
| Cumulative sums | 734 to 760 | 470 to 532 |
| Cumulative histograms of 15 buckets | 3,507 to 4,095 | 3,648 to 3,825 |
| Delta sums | 1,034 to 1,125 | 813 to 1,195 |
| Delta histograms | 4,475 to 5,145 | 4,341 to 4,799 |

A sum no longer hashes its labels three ways. A histogram now makes 17 look-ups where it made 3, which takes back that gain, and at best it is 4% slower. A new metric's first request saves two GETs and a PUT.

## Rules in detail, at `025adb94`

Prometheus knows a resource only by `job` and `instance`, so pods without `service.instance.id` overwrite each other there. In Treering,
two resources share series only if they agree in every attribute, apart from these, which can change while a sender runs:

| Attributes that only describe a resource | Are left out if it |
| --- | --- |
| `k8s.*.label.*`, `k8s.*.annotation.*` and `container.label.*`, also with `labels` or `annotations` | Names its sender |
| `ec2.tag.*`, `azure.tag.*`, `gcp.gce.instance.labels.*`, `host.ip`, `host.mac` | Names its sender, or has `host.id` |

In any other resource they may be all that tells two senders apart, so a change of one starts new series.

A series has one sample for each millisecond. A point is a resend, and counts once, only if it has the stored sample's value and was sent alike: with the same
spelling, type and resource. Any other point for that millisecond is refused as a `conflict`, even if its value is equal. If the resource names its pod or container,
the attributes that only describe are not compared, so a resend may get the pod's new labels on its way.

**Points of different milliseconds are never compared.** Two pods that share a `service.instance.id` and differ only in a label send what one pod does when
its label changes, and two spellings in separate exports look like a respelling. They share a series, as in Prometheus. Give each sender its own id.
