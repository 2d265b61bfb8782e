# An unsplit range moved without its ancestor

It cost calls, and changed no answer.

**Effect.** A range that a cutover leaves whole opens on its ancestor's node. If the allocator then moved it, the ancestor stayed, and queries across the cutover called that node until the ancestor slept.
With one of 12 ranges moved, nine such queries made 10 calls for records and 9 for changes, where they otherwise make none. On a busy machine, an end-to-end test of three nodes had such calls in 6 of 8 runs.

**Cause.** Each epoch is dealt by itself. A new range was tied to its ancestor only while that could move too, which is until 15 s before the cutover.

**Fix.** From then until a minute after the cutover, the ancestor moves with the range, and is loaded after it. A longer tie the other way would have kept a busy owner from shedding ranges.

**What failed.** At first any ancestor that was awake went along. In a simulated join 80 s after a cutover, four were loaded only to fall asleep. So a later move still leaves its ancestor behind, for its last half minute or so.

**Test.** `a_range_that_moves_just_after_a_cutover_takes_its_ancestor_along`, in the planner.
