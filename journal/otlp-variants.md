# Equal OTLP points that were not sent alike

**Problem.** A table took any equal sample for a resend. But translation drops things, so points with different bytes could pass for one, and no reply said so.

| Case | Now |
| --- | --- |
| Two pods share a `service.instance.id`, and differ only in an attribute that describes | The second point of a millisecond is refused, with the cure |
| Two spellings come in separate exports | The same. Their deltas were already kept apart |
| A delta equals a gauge of its name | The same |
| Replicas name no sender, and are aligned to something finer than seconds | Refused as `no_sender` |

## Options

| Option | Verdict |
| --- | --- |
| A label with the spelling, or with the temporality | Reasoned. It keeps both, but a respelling [splits the series](otlp-names.md), and `errors / limit` stops matching |
| A hidden sample for each metric and source, like a delta's claim | Reasoned. It is exact only if it is stored first, which gives every OTLP request a second round trip. It adds up to one series for each |
| The writer remembers how each series' newest sample came | Reasoned. It forgets at a takeover, and misses a sender that is one interval behind |
| **Each variant of a series gets an id of its own** | Built |

A *variant* is 31 bits of hash over what translation dropped. Tables could already give a series several ids, and readers already joined them, so no reader changed.
The variant is mixed into the low half of the 64 bits that parts are checked with. So a known series pays no byte in a part, the log or the writer's memory, and its variants meet in one probe of the table.
A file of labels has each distinct variant once in a block. Attributes' values are left out of it where the labels have them whole, or every series would have one of its own.

A sample with no variant is compared by value alone. That keeps a resend across the upgrade, an import, and a sample that comes by both protocols, at once.

**A wrong turn.** A pod's labels were at first always part of the variant. So a sender's unchanged resend was refused if a collector gave it the pod's new labels. But a collector that adds those
also names the pod, and then they cannot be another pod's. They are now compared only where the resource names no pod or container. What stays a rule: pods of one name in two clusters need an attribute that names the cluster.

**Cost.** Two series whose hashes share 64 bits would refuse each other's samples of one millisecond: among 10M in one database, the chance that any do is 3 in a million.

## What stays a rule

- **Points of different milliseconds.** Pod A at 0 s and pod B at 30 s send exactly what one pod does that is relabelled between. That must stay one series, or its gauge doubles for five minutes. The same holds for spellings.
- **The same bytes at unaligned times.** Whole milliseconds now count as aligned, since 100 replicas with such a clock meet in 8% of minutes. So does a start that is a multiple of its interval.
  Two unnamed replicas that still agree on both times send a resend's bytes. Only refusing every unnamed delta would cover that, and it would refuse the Python SDK's defaults, which are exact.

## Tests

`ingest/tests/otlp/twins.rs` sends each pair in both orders, with the first point in the same request, in memory, in a file, replayed, and under an id that has ended. All four tests failed before.
The model of deltas relabels pods at random, and allows no refusal of their resends.
