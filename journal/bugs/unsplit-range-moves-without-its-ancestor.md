# An unsplit range moves without its ancestor

**Open.** It costs calls, and changes no answer.

**Effect.** A range that a cutover leaves whole opens on its ancestor's node. If the allocator then moves it, the ancestor stays, and queries across the cutover call that node until the ancestor sleeps.
With one of 12 ranges moved, nine such queries made 10 calls for records and 9 for changes, where they otherwise make none.

**Cause.** Each epoch is dealt by itself. A new range is tied to its ancestor only while that can move too, which is until 15 s before the cutover.

**Why it stays.** A longer tie would keep a busy owner from shedding ranges just after a cutover. Moving both would have the taker load an ended database as well. Neither has been tried.

**What showed it.** On a busy machine, an end-to-end test of three nodes had such calls in 6 of 8 runs. Its light load was enough to move ranges, and waiting for every database's first report before writing did not help.
That test now counts the ranges that have moved, and allows calls only for them.

**Test.** `known_issue_a_range_that_moves_just_after_a_cutover_takes_its_ancestor_along`, in the planner.
