# OTLP deltas that name no sender are refused

**Problem.** A delta is known by its content, so that a resend counts once. Replicas that have one resource and end their intervals on whole seconds, as Micrometer's do,
send equal deltas that are no resends. With no fault at all, 0.4.0 read 30 of 46 acknowledged orders. Its cure, `part_replicas`, guessed that an export which lost any claim was
another replica's, and then knew each delta by its whole export. So a resend that was cut or joined counted again: 62 for 36, and 135 for 78, where 0.3.0 had been right.

[The old proof](bugs/aligned-deltas-merge.md) that no fix is possible shows that two histories have the same bytes. It assumes that those bytes must be accepted.

## Options

| Option | Verdict |
| --- | --- |
| Guess from the rest of the export | 0.4.0. It loses equal exports, and doubles resends |
| Go by the sender's address | It is a collector's in both histories, and changes at a restart |
| Refuse all deltas, as Prometheus does | Exact, but most deltas are not ambiguous. The Python SDK dates them to the nanosecond |
| **Refuse a delta on whole seconds whose resource names no sender** | Built. `part_replicas` is gone, and a delta's identity no longer depends on its company |

A tenant can declare `single_senders`, for sources such as a cloud's monitoring service, whose resources differ in attributes that no list could foresee. It is off by default, since a wrong
declaration loses deltas silently.

**What names a sender.** `service.instance.id` alone would have refused every pod that a collector has already labelled with `k8s.pod.name`, and those never shared a series. So a pod, container, function or task counts too.
`host.name` does not, since two replicas often share a host. With `process.pid` it does. Several processes that align their intervals in one pod, with no pid or id, can still merge.

**What is aligned.** 0.4.0 left out points with no start. But two replicas with a clock of seconds send equal events just as readily, so those are refused too. A sender with a clock of milliseconds and no start
then has one point in 1,000 refused. That is explicit, and has the same cure. The project's own probe of OTLP was such a sender, and now has an id.

**Who hears of it.** A refusal is a 200 with `partial_success`, which most SDKs drop. The ledger knew refusals by the sender's address, so behind a collector all services were one entry. These are now
kept by service, with room of their own, so that 100 refused services push out no other refusal. The first of each is logged with the cure.

## A delta is its whole point

The fingerprint had only the interval and the value, or the count and sum. Histograms that differed in their buckets [took one millisecond and conflicted](bugs/delta-histograms-share-a-fingerprint.md).
The earlier fix was undone because it doubled resends across an upgrade. With the identity switch it is simple: a point dated before the switch has the old fingerprint.

The new one also covers how the stream was spelled. Spellings now [share a series](otlp-names.md), so without that a delta of 1 for `a.b` would hide one for `a_b`. It leaves out the attributes that only
describe a resource, because a collector adds a pod's labels as they are when the resend passes. It hashes decoded numbers, and not bytes, so that JSON and protobuf agree.

**Equal points in one request** changed too, in both directions.

| Equal points with an interval | 0.4.0 | Now | Why |
| --- | --- | --- | --- |
| In one metric's list, with a fine clock | Once | All | A collector that drops an attribute leaves such points, and they were lost |
| In separate metrics or resources, aligned | All | Once | That was for unnamed replicas, which are now refused. From a named sender it is a retry beside its original |

The price is that a retry counts again if a collector merges it into the very list that has its original. That takes a retry within one batch and a processor that compacts, and then nothing is lost.

## Tests

`ingest/tests/otlp/deltas.rs` runs 60 seeds against a model of totals, in about 2 s: up to 20 replicas, five kinds of resource, four kinds of clock, three kinds of point, concurrent requests that are cut, joined and resent,
and a fifth of all writes lost before or after they are stored. It failed with the old fingerprint, with copies numbered over the whole request, and with a pod's labels in the identity.

On real nodes, 0.4.0 or 0.3.0 stored deltas and was killed. All were sent again to this version in another order, and no total changed.

## Claims that are deleted apart from their values

[The bug](bugs/delta-claims-go-apart-from-values.md) needs two deltas in one millisecond, then `accept-loss` or a raised retention, and then a resend in the other order. Its proof stands: once a claim is gone,
nothing that is left says whose the stored value is. But the database knows when it deletes samples, so it can refuse to guess.

| Option | Verdict |
| --- | --- |
| A kind of sample with a fingerprint | Reasoned. It is exact, and saves the claim's round trip. But each series of a histogram can be lost alone, so each needs the 4 random bytes: 68 for a point with 15 buckets, where the claim takes 4. Every reader and summary needs the new kind |
| A fingerprint beside moved deltas only | Reasoned. A new delta that equals the one that did not move still passes for it |
| Refuse the loser, and move nothing | Reasoned. 100 unnamed replicas that export once a minute meet in a millisecond in 8% of minutes, and all but one of a dropped attribute's points would be refused |
| Take a conflict of values under a fresh claim as proof | Reasoned. Equal values give no conflict, and by then the claim is taken |
| Refuse only moves at times that may have lost claims | Reasoned. If the first value was lost with the claims, the moved one takes its place and counts twice |
| A time in the map | Reasoned. `accept-loss` learns a loss's times from the owner that commits it, so the map would follow too late, and for all databases |
| **A time in the manifest, below which that database refuses claims** | Built |

`samples_lost_below` rises in the commit that deletes, or in one just before it: when files expire or are rewritten without expired records, and when a file, a slot or a manifest is given up. The table checks it after it has judged a part,
so no deletion can fall between the check and the judgment. A claim that is stored and then called refused does no harm, since nothing at its time is accepted again.

**Cost.** Deltas cannot be sent again to fill a loss, or the history that a raised retention opens. A lost manifest or file of labels may cover any time up to the horizon, so that database also refuses current deltas for up to two minutes.
A sound bucket pays ten bytes a manifest, and a look at the tenant's name for each part. Deletions that an earlier version made are not known.

The four tests in `e2e/lost_deltas.rs` cover a file, a slot, a manifest and the retention, on real nodes. Each failed before, when the resend was accepted. They lose values with the claims, so they show the refusal and not the double itself. They replace the expected failure, which took the deletion as given.

## Rules in detail, at `025adb94`

A delta is known by its whole point but its exemplars: its series and spelling, its exact start and end, its value and its buckets. It counts once however
often it is resent, and however the requests are cut or joined. Equal points all count in two cases:

- They are in one metric's list, as when a collector has dropped the attribute that told them apart.
- They are in one request, have no interval, and are dated to a whole millisecond, as single events are.

If two deltas of a series fall in one millisecond, the later to arrive is stored up to a second earlier, usually within 16 ms. With several hundred
in one millisecond, some are refused as a `conflict`.

Which delta has which millisecond is kept in a hidden series. Once a database has deleted samples, it cannot tell a resend of those times from a new delta,
so it refuses deltas dated up to the last of them as `too_old`. That happens to history that a raised retention shows again, and after `treering accept-loss`.
Giving up a manifest or a file of labels reaches to about two minutes after the command. Other samples of those times are accepted.

A delta takes about four more bytes than another sample, and its series takes a hidden one. A request with deltas waits for two round trips to the bucket,
and for one more if a delta has to move.
