# A line at a whole second counted twice if it was resent during a rolling upgrade (fixed, but for old nodes' answers)

**Found by** the project's outside check, once its rolling upgrade was put back. A request timed out at a gateway of d01889f, and was resent unchanged to a new
one. Its three lines at `.000` counted twice, for good. Their clock had milliseconds.

Seed 91011 of the same check sent one request twice through new gateways, while one node of four was still old. A line at `.000` was alone in its stream. One gateway had run for two minutes, and
the other had just started, and so did not know that stream's clock. The line read once for 5 s, and then twice for good.

**Cause.** The two copies have [origins that are aliases](bug-whole-second-late-line.md), as do those of a line [with U+FFFD](bug-lines-merge-in-bytes-that-are-no-text.md). An old writer or compactor
knows no aliases, so it put both into one file, and a file was trusted to have no repeats.

**Fix.** New nodes end each file's summary, and each reply of unflushed lines, with a byte that old nodes skip. Without it, the blocks are searched for repeats within and among themselves
(`logs/doubt.rs`), by readers and by compaction. A block whose origins are all old is done with once its times have been read, and the cached index remembers that.

On real nodes, with an old writer and compactor, 40,000 whole-second lines that were resent through a new gateway counted 80,000 after the upgrade. They now count 40,000, in listings, counts, sizes and
stats. So do the other two cases, and so they do during the upgrade if a new node runs the query. Seed 91011 passed in two runs, which may not have met the case.

**Tests.** `a_resend_counts_once_although_a_node_of_format_2_compacts_both_copies` and `so_it_does_if_both_gateways_are_new_and_only_one_knows_its_clock` were expected to fail.
Those in `doubt.rs` cover one run, two runs, two blocks and a crowd.

**Cost.** A cold count over files that d01889f wrote reads their times, where it read only the index, until they expire or are compacted. For 3 million lines with nanoseconds that was 9.1 MB in 0.46 s, against
17 kB in 0.20 s. Their text is 39 MB. Warm counts, searches and new files read what they did.

| Also weighed | Why not |
| --- | --- |
| Doubt only the files that were written after the upgrade began | Nothing durable says when that was: an old coordinator drops what a new one adds to the map |
| Treat an old file's blocks as separate files | Built first. A backfill in random order then made every query sort all its times. Now such blocks are compared only if one has a new origin |

**Still open.** An old node that runs the query counts both copies, whichever node was asked. That ends when the last old querier stops.

No choice of origins mends that. An old node knows only equality. Two requests that each have the line alone must differ, or a line that was sent once is lost, and each must equal the line beside finer times,
or a re-batched resend doubles. Equality cannot give both.

| Weighed for that | Why not |
| --- | --- |
| New gateways give the old origins until the last old node has gone | They would go on losing lines that were sent once |
| Gateways know no clocks until then | The old node would double the lone line that is resent beside finer times, where it now counts it once |
| A gateway that starts copies a peer's clocks | Two gateways still differ for a stream that only one has seen. And the cluster would never forget a stream that has turned coarse, whose lone twins are lost while it is taken for fine |

`treering-faults run --scenario rolling-upgrade` allows copies through gateways of both versions, and can fail for two new ones. It needs a build of d01889f, so CI does not run it.
`known_issue_a_querier_of_format_2_can_tell_that_two_new_gateways_copies_are_one` is expected to fail.
