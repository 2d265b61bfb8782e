# Dropping a label had every OTLP point with it refused

**Found by** the outside test of suspected bugs.

**How it showed.** With `drop_labels: [user_id]`, all 30 points of three users were refused as a `conflict`, which told the sender to rename one. Remote write kept the same gauge.

**Cause.** Collisions were sought among the series after relabelling, so merged streams passed for two spellings of one name.

**Fix.** They are sought among the series as they were translated. Merged gauges then follow the rule of remote write, and [merged deltas all count](dropped-label-merges-deltas.md).

**Test.** `streams_that_a_dropped_label_merges_are_no_collision_but_two_spellings_are` failed before.

**Cost.** A tenant with rules pays one more hash for each series. That was not measured.

Merged gauges have since been [refused as collisions](dropped-label-merges-counters.md), apart from the first. That test is now `a_dropped_label_merges_deltas_but_not_gauges_or_two_spellings`.
