# The first node back after a crash of all loaded every database at once

**Found by** the outside test under pressure.

**How it showed.** Six nodes of 512 MiB were killed, and one started 25 s before the others. It was dealt all 24 databases, and held 772 to 875 MiB. Under a cap that is a crash loop.

**Cause.** Only followers and dormant databases waited for a turn. Every other opening began its replay at once, nothing in a replay looked at memory, and a table cannot flush before its replay has ended.

**Fix.** `database/src/memory/admission.rs`. An opening reserves memory before it loads its files, before it fetches each slot, and before it applies each section. It keeps that until its first flush.
While the reservations are within the measured headroom, all go on together as before. Past it only the oldest does, so each ends, flushes and makes room for the next.
If even the oldest finds no room, followers are shed, and after 5 s the waiting databases go back to the coordinator. So do those that have waited that long while another writer has under half as many.

**Tests,** in `sim::replays`: `the_first_node_back_replays_three_times_its_memory_in_turns`, and `and_leaves_to_later_nodes_the_series_that_it_cannot_hold`.

**Cost.** A node that is short of memory opens its databases one after another, about 2 s each in the first case on a debug build. A database that is given back loses what it had replayed.

**What did not work.** At first a database was given back only when the oldest starved. The node then stayed within its memory, but worked through all 24 for 54 s beside five idle writers.
Reserving a whole replay beforehand was weighed: its size is known only after a scan, and only as compressed.

**Left.** A database could be [dealt to the same full node again](full-writer-is-dealt-the-same-database.md), and [handoffs ignored memory](scale-down-passes-memory.md).
