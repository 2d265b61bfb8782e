# Queries that had long ended kept overloaded nodes from opening their databases

**Found by** the outside test under pressure, rerun after [replays had been bounded](first-node-back-passes-memory.md).

**How it showed.** Up to seven nodes of 768 MiB shared one core with three busy loops, and joined and left under 60 queries a second. In two runs, writes still failed 85 s after the queries had ended, and 40 s after
the loops had. Openings of under 1 MiB took three minutes, the store served 1,000 GETs a second, and one node held 1,039 MiB.

**Cause.** A query whose owner is silent [looks in the bucket](old-query-waits-for-paused-owner.md) whether the files are enough. A look read the footers of the database's logs, and of every log of each member that might have claimed it.
Each node began one a second for each database, whether or not the last had ended, and a look kept itself alive when its queries left. Their requests shared one queue with the openings, so the longer an opening took,
the more came before it. Each was a task that no budget counted. A breakpoint on that queue found nearly all of its entries to be scans of logs.

**Fix** (`node/src/reader/ownerless.rs`). A look ends with its last query. A database has one at a time, and a node 32. Looks, and the search for lost claims that an opening makes, keep sound footers in the node's cache.

In the same test on a debug build, writes went on now and then throughout, and were back within 10 s of the queries' end, with the loops still running. No node passed 320 MiB.

**Tests,** in `sim::ownerless`: `queries_that_have_ended_leave_no_reads_of_logs_behind` and `queries_without_owners_read_each_footer_once`.

**Cost.** A query about over 32 ownerless databases waits for several rounds of looks, which was not measured. None in format or protocol.

**Wrong guess.** The replays themselves had been blamed. In these runs the logs held only a few megabytes.
