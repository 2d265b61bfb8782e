# Databases are swapped at a store that is slow for all

**Found by** `sim::log::late_writes_add_no_slots`, before the release of swaps.

**How it showed.** With PUTs of 100 to 280 ms for every node, one owner lent its four databases for 30 s, to a standby whose store was no quicker.

**Cause.** A standby judged its store by five probes. All five take under 200 ms about once in twenty tries there, and pairs keep trying.

**Fix.** A standby relieves no slow store if one of its own slots of the last three seconds was slow. One that owns nothing still has only its probes.

**Test.** That test failed without it.

**Cost.** One slow slot at the standby delays such a swap by up to 3 s.
