# One pod's stale marker gets another pod's delta refused (partly open)

**Found by** the outside test of the fix to imports.

**How it shows.** Relabelling merges two pods' series. One sends a point with no recorded value, and the other's delta of that millisecond is refused as a `conflict`, from its sender or from an import.

**Cause.** A stale marker makes no claim, so the delta wins a millisecond whose sample is taken.

**Fix** for imports: a marker is left out if a series that it merges with has a delta within a second. `an_import_leaves_out_a_stale_marker_that_is_in_the_way_of_a_merged_delta` failed before.

**Not tried** for senders. Markers could claim their milliseconds as deltas do. Dropping them under relabelling would keep a series from ending where nothing is merged.

**Test.** `known_issue_a_delta_moves_for_the_stale_marker_of_a_merged_series` is expected to fail.
