# Flags found a cluster, and commands change it

**Problem.** Settings followed [most of an electorate that the map remembered](settings.md). A node has no identity but its address, so nothing
could tell a replacement from a third node, or a lone replacement from a lone mistake. Each outside test found one more such case, and each got a rule:
half of the nodes, addresses under ten minutes old, an electorate that shrinks, and a floor that was held while flags that had not won asked for more.
Two known issues remained: [a single new node's longer retention was ignored](bugs/replaced-nodes-never-raise-retention.md), which is the ordinary way to
replace a node, and [a node could vote twice](bugs/restarted-node-votes-twice.md).

| Option | Verdict |
| --- | --- |
| Votes | 0.4.0: 199 lines, three fields of the map and two ten-minute timers |
| Only commands, once a cluster runs | An operator who raises `--retention`, as the manual had said to, would lose records silently |
| The newest node's flags win | One mistaken node would delete data |
| **Only commands, but that any node's longer `--retention` counts until a command has set one** | Built: one flag in the map, and no timer |

The exception needs no count of nodes, because a maximum does not depend on who is present, or how often, or in which order. Its worst case is that one
mistaken node makes the bucket grow, which every other node then logs, and which one command undoes. A command ends the exception for good, or a
restart would undo a deliberate cut. It does so even if it repeats the value in force.

**Founding.** The flags of whichever node is elected first would make the outcome a race. So each setting is the largest among the nodes that have gathered, and
a missing flag counts as its default. One node with `--retention 30m` beside two without the flag thus founds a cluster of 30 days.

**Old maps.** 0.4.0 noted whether a command had cut the retention, and that counts as a command. A command that only raised it was not noted, so a still longer flag counts once more.
A floor that was held goes on rising after the upgrade, unless a longer flag now takes effect.

**Cost.** `--max-future` and `--ranges-per-writer` no longer change a running cluster. Nodes, `treering status` and the page say so.

**Tests.** `whatever_nodes_come_and_go_only_commands_and_longer_retentions_change_the_settings` boots, kills and commands at random in the simulation, against a model of two values.
`a_single_node_that_replaces_another_keeps_and_admits_records_by_its_longer_retention` is the first known issue.
