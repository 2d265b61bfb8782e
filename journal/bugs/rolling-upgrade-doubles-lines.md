# A line at a whole second counts twice if it is resent during a rolling upgrade (open)

**Found by** the project's outside check, once its rolling upgrade was put back. A request timed out at a gateway of d01889f, and was resent unchanged to a new
one. Its three lines at `.000` counted twice, for good. Their clock had milliseconds.

**Cause.** The new gateway gives such lines [other origins](whole-second-late-line.md), and new nodes know the old ones as aliases. An old writer or compactor does
not, so it puts both copies in one file, and a file is trusted to have no repeats.

**Both gateways may be new.** Seed 91011 of the same check sent one request twice, unchanged, while one node of four was still old. A line at `.000` was alone in its stream. One gateway had run for two minutes, and
the other had just started, and so did not know that stream's clock: their origins are aliases too. The line read once for 5 s, and then twice for good, as after an old node's compaction.

**Tried, and undone.** New nodes marked their files, and searched unmarked ones for aliases within and among their blocks. On real nodes, 40,000 lines that were resent through
a new gateway then counted 40,000 and not 80,000, unless an old node ran the query, and seed 91011 passed twice. A cold count of 3 million old lines read 9.1 MB and not 17 kB.
An outside test of that fix found two worse bugs:

- It applied aliases where an old writer had rightly kept both lines, so lines that were sent once were hidden and then compacted away: 11 of 21 were read, and 172 of one sender's 180.
- One request through a new gateway made every query of an old whole-second stream with late lines compare all its text. With 5 million lines, `limit=100` took 444 MiB and got 503, against 80 MiB and 0.04 s.

No choice of origins can serve an old node, which knows only equality. Two requests that each have the line alone must differ, or a line that was sent once is lost, and each must equal the line beside finer times,
or a re-batched resend doubles.

These cures were weighed on paper only.

| Cure | Why not |
| --- | --- |
| New gateways give the old origins until the last old node has gone | They would go on losing lines that were sent once, and that outranks counting a resend once |
| Gateways know no clocks until the last old node has gone | The map does not say which nodes are old, and an old node would then double the lone line that is resent beside finer times |
| A gateway that starts copies a peer's clocks | Two gateways still differ for a stream that only one has seen. And the cluster would never forget a stream that has turned coarse, whose lone twins are lost while it is taken for fine |

The same goes for a line [with U+FFFD](lines-merge-in-bytes-that-are-no-text.md), at any time. It takes a request that was stored and not answered, and nodes of both versions. The changelog gives the step that avoids it: stop all nodes first.

**Test.** `treering-faults run --scenario rolling-upgrade` shows it. It allows copies through gateways of both versions, and fails for the second case. It needs a build of d01889f, so CI does not run it.
`known_issue_a_resend_counts_once_although_a_node_of_format_2_compacts_both_copies` and `known_issue_so_it_does_if_both_gateways_are_new_and_only_one_knows_its_clock` are expected to fail, with a stand-in for the old compactor.

**Closed: versions no longer serve together.** See [upgrade-at-one-point.md](../upgrade-at-one-point.md).
