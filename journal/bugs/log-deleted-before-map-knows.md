# Slots were deleted while the map still accepted a manifest that needed them

**Found by** the outside test of the core, in two ways.

**How it showed.** A manifest and its spare were put back from copies. Queries then gave 1 of 5 acknowledged lines, or 0 of 2, with no error, and `fsck` was clean.
Before that, either the map had not been written for 15 s, or the last writer had stopped cleanly.

**Cause.** [A slot must stay](older-manifest-accepted-silently.md) until the map refuses the last spare that needs it. An owner waited only 10 s for that, for the sake of
older coordinators. The collection of logs, and a writer that had released a database, went by the present manifests alone, and nobody reports the spare that a clean stop leaves.

**Fix.** All three wait for the map. The collection keeps a log that has sections of a database whose spare the map has not reached.

**Tests.** In `sim::lost_manifests`, `no_slot_is_trimmed_that_the_map_has_not_let_go_however_long_it_is_not_written` and `nor_is_the_log_of_the_last_writer_to_stop_deleted`.
Both failed before. The released database's case was found by reading, and has no test of its own.

**Cost.** No request. While a node of 0.3.0 is the coordinator, upgraded writers trim nothing, and while one owns a database, the logs of its earlier owners stay. The last
writer's log stays until there is a writer again.
