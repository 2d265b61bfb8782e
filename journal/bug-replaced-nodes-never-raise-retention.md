# Every node had a longer retention, and records still expired at the old one

**Found by** the outside test of the operator's tools, with no fault.

**How it showed.** Three nodes with `--retention 400d` started beside three with `1h`, which were then stopped. After 12 minutes the retention was still an hour, and an acknowledged line was gone.

**Cause.** Six nodes had run at one time, so three votes were no majority. The electorate shrinks only while nobody dissents, and these votes were the dissent.

**Fix.** A longer retention needs only most of the nodes that run. It must also be longer than the last that won, so that a flag that was outvoted undoes no command.

**Tests,** in `sim::settings`. `nodes_that_ran_beside_those_they_replace_raise_the_retention` failed before, and stops or kills one node or three.
`a_node_that_a_fault_leaves_alone_undoes_no_command_with_an_outvoted_flag` guards the second rule.

**Cost.** A node with a mistakenly long retention raises the cluster's if a fault leaves it alone. That keeps more, until a command shortens it.

**Still open** for `--max-future` and `--ranges-per-writer`, which `treering settings` can set. The same rule would let a fault put one node's mistake in force, and a short max-future
refuses records for good. Nodes that were stopped cannot be taken off the count either, since that is how a restart begins. `known_issue_and_change_the_other_settings` is expected to fail.
