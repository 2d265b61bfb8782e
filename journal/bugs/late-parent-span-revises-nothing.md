# A message that waited in a queue revised no recorded call

**Found by** a second outside test, on its own.

**How it showed.** A message waited 30 minutes, and its producer's span arrived after its consumer's. The recorded count stayed 0 where the query gave 1.

**Cause, fix, test and cost.** As for [the late parent](recorded-service-graph-misses-late-parent.md).
