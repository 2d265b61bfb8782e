# A query that fitted alone got 422 when it shared a scan

**Found by** the outside test of queries, after [long windows began to share scans](scale-up-and-back-fails-dashboards.md). Short windows had it before.

**How it showed.** With `--query-memory 8MiB`, one or two of each 20 like queries got 422.

**Cause.** The scan's memory counted against its first member. When the scan failed, that member tried again alone, and was still over its limit.

**Fix** (`promql/src/scan/shared.rs`). A scan for several counts as a query of its own, with the same limit. It still counts towards the node's memory for queries.

**Test.** `shared_scans::queries_that_fit_alone_are_not_refused_for_the_memory_of_their_scan`.

**Cost.** A query and the scan that it shares can together hold twice the limit.
