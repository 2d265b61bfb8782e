# An import lost a pair's stale markers

**Found by** the outside test of queries.

**How it showed.** The copy showed two pods for one after each rollout, and the import exited with 0.

**Cause.** An import uses [remote read](ha-remote-read-revives-ended-series.md), as does an export.

**Fix.** That of remote read. An import now also [copies each replica](import-of-ha-pair-drops-samples-in-short-holes.md), with its markers.

**Test.** `a_series_ends_in_the_copy_as_its_successor_begins`, which failed before.

**Cost.** A raw read of a pair looks 10 minutes back and 5 ahead. It was not timed.
