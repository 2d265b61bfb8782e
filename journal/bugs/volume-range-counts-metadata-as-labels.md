# `volume_range` counted metadata as labels

**Found by.** The outside test of logs and traces.

**How it showed.** For the label `level`, `volume` gave 100 bytes and `volume_range` 1,000.

**Cause.** `volume_range` is a metric query grouped by names, and a grouping sees structured metadata where the stream lacks the label.

**Fix.** An internal stage drops the metadata first. It is added only if the selector does not require every name.

**Test.** `volumes_go_by_stream_labels_and_never_by_metadata`, by labels and by series.

**Cost.** During a rolling upgrade such a request fails on workers that do not know the stage. An ignored field would have kept it up, and
wrong.
