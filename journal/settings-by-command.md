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

## The horizon, the floor and settings in detail, at `025adb94`

**The horizon** stays 2 minutes ahead, in steps of 15 s, or 30 s ahead until a new cluster has had 12 s of load or 10 minutes. A
record past the horizon but within max-future waits for one map write, and the horizon then keeps ahead of such records for 10
minutes. A cutover is therefore late only while some sender's clock is fast. A record below the floor, or past both the horizon and
max-future, is refused for good.

**The floor** rises at most twice as fast as elapsed time. While it lags, nodes hide and refuse what is past the retention by cluster time, the
store's clock and their own, up to half the retention or an hour ahead of it. A command that shortens the retention moves it at once, as far as the
operator's clock, the store's and most members' all allow. It falls when the retention is raised. The oldest epoch then takes the
times of any that have expired, once no writer can acknowledge a record for those: each owner on the map has reported that it holds none of their databases,
and the coordinator has sealed every other log, even an empty one that their manifests list. An opening reads the map after its claim, so it cannot escape that. The
command returns only then. The coordinator later deletes the databases of expired epochs.

A map in which the floor jumps, either way, gives a new token to each database that reaches below it. So under one token the floor never falls,
and nothing is taken for a repeat of a deleted record. An owner drops a file once all its records have expired. It rewrites one that
also has newer records only for the floor with which it opened, so a command that shortens the retention also wakes dormant databases.

**Settings** are retention, max-future and ranges for each writer. Heartbeats carry each node's flags.
A command names the last generation up to which its node has seen the settings unchanged, and is dropped if they have changed since.

A long stop looks like a clock that has jumped, and a wrong clock must not hide or delete everything. So after a stop, expired records stay in the bucket for
up to as long as it lasted. They are hidden and refused at once, but only by up to half the retention, or an hour if that is more. After a longer stop, some expired records therefore still
show. To remove them at once, give the same retention with `--delete-older`.

A change takes 3 to 5 s, and holds on every node when the command returns. A lower max-future still admits records up to the horizon, which never falls. A change of retention has the oldest epoch's databases opened
anew, which holds their writes and queries for as long as a replay takes.
