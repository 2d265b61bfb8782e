# A paused owner stored deleted lines after their purge had looked

**Found by** the outside test of the core under faults.

**How it showed.** An owner was paused for 40 s, during which lines were deleted and its flush fell due. Long after `processed`, a file that nothing listed had their text.

**Cause.** The woken owner stores its flush before it learns that it was replaced. The new owner listed the litter before its wait of 150 s, and next after six hours.

**Fix.** It lists again after that wait, and reports the purge only when what it found has gone too.

**Test.** `a_flush_that_a_paused_owner_stores_during_a_purge_does_not_outlive_it`, in the simulation.

**Cost.** One more listing for each purge.

## An owner that wakes after `processed`

Its file stayed for up to six hours, or for as long as the database was dormant. Now an owner that loses its database deletes the files that it was storing, unless its successor's manifest lists them (`database/gc/strays.rs`).
It first waits as for any replaced file, since a commit whose reply it never heard may have shown them to a query.

`sim::fencing::the_files_that_a_replaced_owner_stores_as_it_wakes_are_deleted` fails without that, and the test after it keeps such a commit's files. It costs two GETs and a listing for each flush or compaction that a move interrupts.

**Still open** if that node stops within those 150 s. The file then stays until the database is next listed.
