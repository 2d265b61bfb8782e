# What a sample is stored as depends on it and its time alone

**Problem.** A sample is known by its stored labels. Outside tests showed three things beside the sample that shaped them or their reading: [a gateway's flags](bugs/k39-retry-through-other-flags-doubles.md), [a change of rules that ended nothing](bugs/k29-relabelled-series-doubles-sums.md),
and [the order in which two pods' series arrived](bugs/colliding-pods-split-a-histogram.md).

**The guard** is `ingest/tests/otlp/identity.rs`. It draws a history of rules and flags, and sends gauges and deltas in random batches, with resends and lost replies, through two gateways to real tables that are flushed and reopened.
The result must equal that of sending each point alone, once, to a gateway that knows only the settings of its time. And at every sample's time a query must show each pod once.

## Flags

| Option | Verdict |
| --- | --- |
| Refuse to start a gateway whose flags differ | Reasoned. No rolling change would be possible, and a stop of all gateways still leaves resends across it |
| Move the settings to the file of limits | Reasoned. Every deployment that has the flags would break |
| Keep them in the map, starting at the horizon | Reasoned. A new cluster's first two minutes, and every backfill, would get the defaults |
| **Date them with each tenant's relabelling** | Built. The fence, the wait for a backup, the search for the earliest start and `--relabel-older` all came with that |

A flag that is left out means the cluster's value. If it meant the default, any node that was started without it, such as an old pod that restarts in a rolling change, would rename every OTLP metric.

An upgraded bucket does not say which flags its gateways had. The first gateway stores its own for all times, and serves no write before that unless they are the defaults. Taking it for an ordinary change would have been wrong whenever the search ran out of time, which a replay makes likely.

A tenant with a history used to take the slow path for every series. Now only rules do that, or a label that is a replica's at some times and not at others.

## Ending the former series

| Option | Verdict |
| --- | --- |
| End them all at the change, when reading | Reasoned. Each would be missing until its next sample, so sums would dip. And former labels do not say whether the new rules change a series |
| Plain stale markers | Under a rule against a flood they make its series for five more minutes, with the label that was to be dropped |
| Markers from within each decoder | Reasoned. OTLP would need them for names, promoted labels, buckets and `target_info`, each by hand |
| **Decode the body again by the former settings, and mark what differs. The owner stores a marker only in a series that it has** | Built. No decoder knows of it |

**A wrong first rule.** The owner skipped a marker if the series had any sample since the change, since some sender then still has those labels. Seed 22 of the guard undid a change within one request, so the later sample was there first, and the sum doubled in between. Only a sample up to the marker's own time counts now.

Markers go after the samples, since a backlog may bring a series and its end in one request.

## Two pods that split a histogram or a pair

| Option | Verdict |
| --- | --- |
| Refuse a source if another holds a sibling of its series | Reasoned. It refuses good records: a dropped label may differ between replicas, and a rule that rewrites `le` gives each bucket its own source. The first request of a split has the same bytes as those |
| The lowest hash wins everywhere | Reasoned. It needs no state, but half of all plain collisions would gain a false step, and a newcomer would displace an established series |
| Store every source, and part them when reading | Reasoned. It alone has no false step. But a flood of sources would take memory again, and whether two overlap depends on samples outside a query's range |
| **Where two sources do collide, the one with the eldest sibling takes over** | Built. It refuses only what was refused before, and leaves one false step in the series that change hands |

## Two pods with one id

Two pods that share a `service.instance.id`, and differ only in Kubernetes labels, still write one series. For a gauge these two histories have the same bytes:

1. Pod `stable` reports 10 at 0 s and 20 s, and pod `canary` reports 12 at 10 s and 30 s.
2. One pod reports 10, 12, 10 and 12, through two collectors in turn, of which one has not yet seen its new label.

| Option | Verdict |
| --- | --- |
| Refuse a form that returns after another | Reasoned. It refuses the second history, and for five minutes a pod whose `role` label flips back, which happens in incidents |
| The same, only where a counter would fall | Reasoned. A pod that restarts and loses its role does just that |
| Make the labels part of the series where the resource names no pod | Reasoned. A relabelled pod's gauge would double for five minutes, and its resent deltas for good |
| Tell counters apart by their start times | Reasoned, and the only one that could be right. Starts are not stored, senders may omit them, and some give each point a new one, which would cost an id for each sample |

None was built, since a sender drops what is refused.

## Costs

These are of development builds, on a busy machine.

| What | Before | After |
| --- | --- | --- |
| Instructions for 420,000 samples of remote write, from decoding to a reopened table, with their generator (Cachegrind) | 8,514M | 8,526M |
| A point of an OTLP sum, best of five runs | 1,064 ns | 1,148 ns |
| Three nodes found a cluster, with flags that are not the defaults | 4.1 s, as with the defaults | 11.3 and 11.9 s |
| A gateway joins, and changes a flag | 1.8 s, as with no change | 9.0 s |
| Three nodes are ready after an upgrade, with such flags | 6.9 s, as with the defaults | 8.2 s |

"Before" in the last three rows is this build with no flags, which skips the change.
Cachegrind put most of the OTLP point's cost in a search of all times' replica labels for each label, so that list is now made once for a request. That was not timed again.
