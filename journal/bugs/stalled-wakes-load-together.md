# Old databases that were woken while the store stalled loaded together

**Found by** the outside test of [an attempt to let wakes pass a stuck database](stuck-old-database-blocks-wakes.md), which caused it. It was never released.

**How it showed.** Reads of files stalled while late records waited for several large old databases. One more was woken each minute, and when the store recovered all loaded at
once, past the writer's memory for tables.

**Cause.** A database that had been opening for a minute took no turn, though it could go on loading at any time.

**Fix.** It keeps its turn. While one is stalled, no room is kept for an overdue waiter, so whatever is known to fit still wakes.

**Test.** `sim::turns::large_ones_that_are_asked_for_while_the_store_stalls_do_not_load_together` failed before. In `every_waiter_gets_its_turn_in_any_mix` the stuck database now recovers
after 210 s, and every wait is bounded from then, its own too.

**Cost.** The earlier bug is open again.
