# One pod's stale marker gets another pod's delta refused

**Found by** the outside test of the fix to imports.

**How it shows.** Relabelling merges two pods' series. One sends a point with no recorded value, and the other's delta of that millisecond is refused as a `conflict`, from its sender or from an import.

**Cause.** A stale marker makes no claim, so the delta wins a millisecond whose sample is taken.

**Fix** for imports: a marker is left out if a series that it merges with has a delta within a second. `an_import_leaves_out_a_stale_marker_that_is_in_the_way_of_a_merged_delta` failed before.

**Fix** for senders: if the tenant has rules, a delta metric's marker claims its millisecond, so deltas move for it. All markers share one claim. A marker that comes second is refused, as it was.

**Test.** `a_delta_moves_for_the_stale_marker_of_a_merged_series` was an expected failure. In 24 random mixes of markers and deltas from concurrent senders, every total was exact, after a resend and an import too.

**Cost.** Such a marker takes a second round trip, and a sample of the hidden series.

**Limit.** A marker makes no claim if it is dated before cluster version 4, was stored before the tenant had rules, or came by an import. A delta that meets one is still refused as a `conflict`: `known_issue_a_delta_moves_for_a_marker_from_before_rules_that_reach_older_samples`.

Rules now [start after the newest stored sample](../relabelling-by-time.md), so a delta no longer meets a marker from before them, unless the operator gives `--relabel-older`.

An import now [chooses its deltas' milliseconds](../fenced-imports.md) around every sample of the target, and no sender comes to its times. `no_stale_marker_of_either_cluster_is_in_the_way_of_an_imported_delta` failed before.
