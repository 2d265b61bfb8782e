# A held floor rose at each clean stop of the last node

**Found by** the outside test of the core.

**How it showed.** A lone node had a longer `--retention` than was in force, so [expired records were to be kept](replaced-nodes-never-raise-retention.md). Each SIGTERM raised the floor by 2 s, and the records of those seconds were gone after the raise.

**Cause.** The map by which the last node leaves lists no voter, so no flag held the floor.

**Fix.** With no other voter, the flag of the map's writer counts.

**Test.** `sim::holds::nor_by_the_last_map_of_a_node_that_stops` failed before.

**Cost.** None.
