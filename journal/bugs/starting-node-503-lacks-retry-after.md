# A starting node's 503 had no `Retry-After`, and dropped samples were counted as unwritten

**Found by** the outside check of clients' records, and by reading Prometheus's source.

**How it showed.** A write to a node that was still starting got a bare 503. And a remote write 2.0 request that a rule dropped whole got 204 with counts of 0, which Prometheus takes for a failure.

**Cause.** The stand-in for the routes made its own reply. The counts were of stored rows.

**Fix.** The stand-in sets the header. Samples, histograms and exemplars that a rule drops are counted as written, since the sender is not told of a drop.

**Tests.** The test of a start that waits for the store, and `what_a_rule_drops_is_counted_as_written`, failed before. **Cost.** None.
