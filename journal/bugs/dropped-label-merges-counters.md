# Dropping a label merged counters in silence

**Found by** a trial as a platform team.

**How it showed.** `drop_labels: [user_id]` took `sum(rate())` from 59,824 to 3, and every request got 204.

**Cause.** The table saw only the stored labels. Equal values at one millisecond passed for resends. Series that were scraped at different milliseconds took turns in one series, where each step down reads as a reset.
Only different values at the same millisecond were refused.

**Fix.** A relabelled series carries its *source*: a hash of the labels that it lost or gained. That is part of its [variant](../otlp-variants.md), so it is stored with the labels and survives a takeover.
A stored series has one source at a time. The others' samples are refused as a `collision`, with the stored labels and the time, before they take any memory.

## When do two series collide?

| Option | Verdict |
| --- | --- |
| At the same millisecond, as variants do | It misses every pair of targets, which Prometheus scrapes at different offsets |
| Within one request, at the gateway | Senders shard by series, so most pairs never meet there |
| A hidden claim for each series and period, as deltas have | Exact in any order. But every series of a tenant with rules would need one, even those that no rule changes: a second round trip, and twice the series |
| The newest source wins, and one that comes back is refused | A replaced pod loses nothing. But each of 60,000 users would store one sample and add a variant, and labels that never come back would be merged in silence |
| A source ends once its next sample is overdue by its own interval | A replaced pod loses a sample or two. But it is a new threshold, a delayed request passes the series on, and the interval is not stored |
| Refuse only counters | Remote write 1.0 does not say which series are counters, and `sum` of a merged gauge is as wrong |
| **While a query would show both, had they kept their labels** | Built. That is until a stale marker, or for PromQL's five minutes |

None but the last was built.

**A series that no rule changed gives way at once.** The usual reason for `drop_labels` is a label that has just appeared, and five minutes of refusals would punish exactly that. It also carries every relabelled series across the upgrade,
since earlier releases stored no source. Samples dated before the upgrade get none, so that their resends stay repeats. The price: if the unchanged series was in fact another one, the stored series switches once, and the refusals begin with its next sample.

**A wrong turn.** That alone seemed enough for the upgrade, and the test of it passed. But in a bucket of the last release, upgraded on a real node, a late sample from before the upgrade was refused: it had no source, and lay just
before its own series' first sample with one. The table now knows the upgrade's time, and judges no earlier sample.

**The source hashes the difference, and not the sent labels,** so a label that all series lose gives one source, and a block of labels stores it once. It is 32 more bits beside the form. Folding both into the old 32 would have
made every respelling of an OTLP name a collision.

**Deltas and `target_info` have no source,** since merging leaves them right. **An import's series collide only with each other.** Its source may have relabelled them already, so they would otherwise be refused beside the live series that they continue.

**A label that changes within a target.** An [outside check](../outside-check-version-5.md) ran a real Prometheus on a series whose dropped label changed every 8 s. The series was absent for one scrape at 7 of 7 changes, where a3b33d0d had no gap.
Prometheus gives the new series' sample and the old one's stale marker the same time, and sends the sample first. So the sample was refused, and the marker stored. A source now makes way at a time at which the same part has its marker.
That marker then finds its time taken and is refused, as it was before there were sources, so a source also counts as ended once another has a later sample.
`a_series_whose_dropped_label_changes_in_a_scrape_misses_no_sample` failed before. A sample that comes in an earlier request than the marker looks like any collision, and is still refused.

## What it costs, and what stays

- A series that follows another with no stale marker, as after a restart of an OTLP sender whose `instance` is dropped, is refused for up to five minutes. It was accepted before.
- Gauges that were merged on purpose are refused too, and so is the second replica of a pair whose replica label is dropped.
- Sources that follow each other are not refused, so two that are each sampled less often than every ten minutes can still take turns.
- The table knows a source's first time to four minutes, and nothing of its gaps. So a late sample near another source's samples can be refused although it would have fitted.
- A new epoch's database has no samples, and one that is opened again may not know a source's last time. So [the files or the earlier epoch are asked](refused-source-takes-series-at-cutover.md).
- Each source that follows another takes an id, so a label whose value changes every few minutes still costs a writer memory for an hour.
- 4 bytes for each unflushed series' labels, and 4 for each active series in a page that has a relabelled one. A refused series is asked for its labels each time, as one past the series limit is. Speed was not measured.

**Tests.** `metrics/tests/storage/collisions.rs` meets the first source in memory, in a file, replayed, reopened, ended and compacted. `counters_that_a_dropped_label_makes_equal_are_refused_by_name_and_counted` runs on two real nodes.
All six of the former failed with the table's check taken out, and three tests of OTLP did with no source.
