# Stopping writers waited 96 s for a coordinator that had stopped

**Found by** an outside test of stops.

**How it showed.** The only coordinator got SIGTERM before two writers that lacked that role, while databases were moving. They idled for 96 s before the last flush began, and for 16 s if nothing was moving.

**Cause.** A stop waits twice for the map to change. A writer stood for election only after both waits, in [the last flush](../last-writer-to-stop.md).

**Fix.** A writer stands from its signal on. Like any candidate, it takes the office only if that is vacant or its holder is silent.
It does not stand in a cluster that has yet to be founded, since the first settings come from the coordinators' flags.

**Test.** `writers_do_not_wait_for_a_coordinator_that_has_stopped_or_crashed` in the simulation, which failed on its first seed before the fix.

**Cost.** If the coordinator fails while a writer is stopping, that writer may be elected, and a second election follows when it leaves.
