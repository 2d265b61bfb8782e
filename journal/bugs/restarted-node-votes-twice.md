# A node and its replacement both voted on settings

**Found by.** A lead from reading the code, which later tests of the core and of the operator's tools showed. The second also found the
reverse.

**How it showed.** One node of two had `--max-future 1s`. Replaced on a new address, it prevailed. And three nodes that replaced three dead
ones could never raise the retention, since the electorate had become six.

**Cause.** Every member on the map was counted, also one that was stopping, or dead and within its lease.

**Fix.** Votes and the electorate are counted only while every voter has been heard 1.6 s after the last one came. A stopping node does not
count.

**Test.** `sim::settings::a_node_that_is_replaced_on_a_new_address_votes_once` and
`the_flags_of_nodes_that_replace_dead_ones_on_new_addresses_count`. Both failed before, the first only with a quick store: at 20 to 200 ms
the old lease had ended before the new process was heard.

**Cost.** Flags take effect 1.6 s later. A replacement that runs beside its predecessor for longer, before that is told to stop, is still a
second node: nothing tells the two apart. An electorate that is already too large [stays so](replaced-nodes-never-raise-retention.md), and `treering settings` gets past it.

**For that longer overlap** no whole fix is possible. A node has no identity but its address and its process, since its disk may vanish. So these two histories give the
same heartbeats and the same bucket, for as long as the overlap lasts:

1. Of two nodes, the one with a flag is replaced, and its predecessor has not been told to stop yet.
2. A third node joins the two, and has the flag as well.

In the second, most nodes' flags must take effect. A longer wait was rejected at first, since records would expire while a raised retention waited. They are now [kept meanwhile](replaced-nodes-never-raise-retention.md).

**A second fix.** Two votes do not outvote a running node while one comes from an address that is under 10 minutes old. That is Kubernetes' default deadline for a rollout's progress.
`a_node_that_runs_beside_its_replacement_votes_once` failed before, and `but_two_that_stay_outvote_a_third` bounds the wait. At first only the coordinator remembered the addresses, and an election
made every one old. Each candidate now does.

**Its cost.** Flags that two of three nodes have, one at a new address, take effect after 10 minutes, or once the third has them.

**Still open** if the overlap lasts over 10 minutes, if the other nodes are down during it, or if a node that started during it is elected. Waiting in the second case would hold up every rollout of two nodes.
The harm is bounded, since flags never shorten the retention, and `treering settings` undoes the change. `known_issue_it_votes_once_even_if_the_others_fail_meanwhile` is expected to fail.

**Ended** by [settings that only commands change](../settings-by-command.md).
