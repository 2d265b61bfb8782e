# Every node had a longer retention, and records still expired at the old one

**Found by** the outside test of the operator's tools, with no fault.

**How it showed.** Three nodes with `--retention 400d` started beside three with `1h`, which were then stopped. After 12 minutes the retention was still an hour, and an acknowledged line was gone.

**Cause.** Six nodes had run at one time, so three votes were no majority. The electorate shrinks only while nobody dissents, and these votes were the dissent.

**A fix that went too far.** Most of the running nodes could lengthen the retention. The outside test of that fix showed a fault, or a restart of the others, putting one node's flag in
force. That undid `--delete-older`, and showed the records again.

**Fix.** Half of the electorate lengthen the retention if they all have the same flag, are at least two, and are all that run, and if no command has shortened it.

**Tests,** in `sim::settings`. `nodes_that_ran_beside_those_they_replace_raise_the_retention` failed before, and stops or kills two nodes or three.
`no_fault_lets_one_node_lengthen_the_retention_nor_half_of_them_undo_a_command` failed with the first fix.

**A command was told by the retention's differing from the flag that last won.** The outside test of the core showed that an ignored shorter flag looks the same, and blocked the raise.
A command with the flag's own value was missed. The map now says whether a command has cut the retention, after its body. Where 0.3.0 last wrote it, the old guess stands.
`and_do_so_after_an_ignored_flag_or_a_command_that_raised_it` failed before, as did a new case of the second test.

**An attempt that was undone** marked a cut by forgetting the flag that had won. The outside test of it showed that flag winning again, which erased the mark or undid a later cut.
`nor_do_half_undo_a_cut_that_stays_above_the_flag_of_most` and `an_unchanged_flag_undoes_no_cuts_that_were_made_while_a_node_was_down` failed then.

**Cost.** If half of the nodes have a mistakenly long retention, the loss of all the others puts it in force.

**The rest still lost records:** a single node, fewer than half, or any after `--delete-older`. The single node cannot be let win. One that is left after its predecessor stops looks like one of two
with a mistaken flag, which must never prevail. But the loss needs no winner. While most running nodes have a longer flag that has never won, the floor is held within it, so nothing is deleted.
The map says where the floor would be, and nodes hide and refuse by that, so the flag changes no answer. `treering settings --retention` then brings every record back.
`sim::holds::records_that_most_running_nodes_would_keep_are_hidden_and_refused_but_not_deleted` fails without it. The other two tests there guard deletion.
On real nodes, a line and a sample that had expired two minutes before came back after the command. Without the fix both were gone.

At first only the coordinator under which a hold began logged it, and an outside test of the fix showed that to be the node that was leaving. Each now does
(`coordination::the_node_that_is_left_says_that_its_flag_keeps_expired_records`).

Half now also change `--max-future` and `--ranges-per-writer`, unless they are two that [may be one node](restarted-node-votes-twice.md). `and_change_the_other_settings_unless_they_may_be_one_node` failed before.

**Cost of those.** While a mistakenly long flag is that of most running nodes, the bucket grows. It shrinks again over as long, or at once with `--delete-older`. A node of 0.3.0 hides only by the floor, and
a coordinator of 0.3.0 holds nothing. The loss of half of the nodes puts the other half's flags in force.

**Still open.** The flags of a single node or of fewer than half are not put in force, nor a longer retention from half after `--delete-older`. Records past the old retention are hidden and refused
until the command is given. `known_issue_and_so_does_a_single_one` is expected to fail.

**Ended** by [settings that only commands change](../settings-by-command.md).
