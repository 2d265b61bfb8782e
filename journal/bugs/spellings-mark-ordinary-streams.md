# Ordinary OTLP streams got `otel_stream_id`, which emptied ratios (fixed, but for one case)

**Found by** the outside test of clients, in [the fix for lookalikes](stream-id-counts-twice.md), with no fault. d01889f had none of these.

| Trigger | Effect |
| --- | --- |
| An attribute is 200 or `"timeout"` | `calls{code="timeout"}` was marked and `errors{code="timeout"}` was not, so `errors / calls` was empty |
| 325 releases of one service, or 66,000 runaway names that were all refused | Each new metric of a 256th of the tenant's jobs got a mark of its own, for good |
| A request with new names of 600 services, on a store of 0.8 s | It waited 13.7 s, where 4.5 s is the limit |

**Cause.** An attribute's type was part of its spelling, even where no value of the other type could read the same. Entries never expire, each
scope version added its own, and a full object marked everything. The time limit was for each object, and not for the request.

**Fix.** The key now has the type that each value looks like. Any function of the translated labels is safe there, since streams that collide share it. Once
a job's object has 8,192 entries, its new names go without their version into 256 further objects, by the name's hash. So releases stop adding entries, and
it takes 16 million names to fill them. A request has one deadline.

| Also weighed | Why not |
| --- | --- |
| No room means plain | Lookalikes would merge after any runaway |
| Never key by version | A library's upgrade that changes a unit's note would mark series that cannot collide |
| A chain of objects for each job | Every look-up would need all the old ones, which outgrow the gateway's cache |
| One first for each scope and attribute, so that all its metrics agree | It marks a metric for another's spelling, and so changes more series at the upgrade |
| Let a later spelling claim each series | The first spelling makes no claims, so its series would merge with those |

**Tests.** `an_attribute_that_is_a_number_or_a_word_marks_nothing` and `many_releases_of_a_service_mark_only_lookalikes` in `e2e/translation.rs`, and two in `spellings/stored.rs`.

**Cost.** A job whose object is full may touch 256 objects with one request, and there a change of spelling is marked even if the scope's version changes too.

**Still open.** If a service really changes a spelling, and a metric first appears only afterwards, that one is plain while the older ones are marked. They match only with
`ignoring (otel_stream_id)`. `known_issue_a_metric_that_begins_after_a_change_of_spelling_matches_an_older_one` is expected to fail.
A metric's type is part of its spelling, and a marked series is not the same as its copy by remote write, so a sample that comes both ways then counts twice.
`known_issue_a_sample_whose_unit_was_respelled_counts_once_in_both_protocols` is expected to fail.

**If `instance` stays the same, no fix is possible.** A pod sends `calls` in `{call}`, and a minute later in `{calls}`:

| | One history | Another |
| --- | --- | --- |
| Why | It was deployed anew | It has both instruments, and the first one's point for that minute is still to come |
| The second point's labels must be | Plain, to match other metrics | Marked, or one of the two points is lost |

The bucket and the request are the same in both, and what was sent once is never lost.

**If the new spelling comes from a new `instance`, a fix was built, and not kept.** It needs to know that this instance never sends the first spelling. So every instance
claimed its spellings in the bucket, the first spelling's too, in 256 further objects: [the patch and its load](../../experiments/spellings-by-instance).
Both tests passed with it, and so did that of [a second spelling across the upgrade](second-spelling-doubles-across-upgrade.md).
Three debug nodes and a store of 20 to 200 ms then took 7,000 new pods of 20 known jobs, with 500 names each. One run each, on shared cores:

| | Without | With |
| --- | --- | --- |
| A new pod's request, at the median | 0.51 to 0.61 s | 1.03 to 1.18 s |
| A known pod's afterwards | 0.50 s | 0.71 s |
| Spellings in the bucket | 312 KiB | 107 MiB |

The entries never expire, and every gateway needs them all. The objects are full at 33,500 such pods, counted over all time, and the bug is then back for good. The smallest cache holds 4,200 pods,
and past that known pods wait for the bucket too. A [gateway that cannot PUT](storeless-gateway-refuses-new-names.md) would refuse every new pod, and not only new names.
So every OTLP sender would pay, for a cure that lasts for a few deployments of a large tenant.

Letting only the later spelling claim its instance is not enough. A gateway that has cached the first spelling never reads again, so it would store that one plain beside it.

**Ended** by [translating with no state](../otlp-names.md).
