# The patterns in rules' expressions took a node past its memory

**Found by.** The work on [a team's selectors](../a-teams-world.md).

**How it showed.** With 30 rules of 64 costly patterns each, a node of 1 GiB peaked at 1,353 MiB. Another rule was evaluated 3 times in 20 looks, and `/api/v1/rules` failed.

**Cause.** Each evaluation held its compiled patterns while it waited, and nothing counted them. A recording rule could also keep them for good, to tell which labels it gives.

**Fix.** A rule learns once what its patterns take, and each evaluation is charged that before it compiles them. What only needs the expression's shape parses it uncompiled.
The same node now peaks at 637 MiB, the other rule has a new evaluation at all 20 looks, and 20 of the 30 show an error. Those are single runs of development builds on a busy machine.

**What stays.** Finding what a rule reads still compiles its patterns for a moment, on the threads that rules share. A query through the API is not charged for its own.

**Test.** `teams::the_patterns_of_a_rules_expression_count_as_its_memory` was an expected failure, and now has LogQL too.

**Cost.** A rule's first evaluation parses it once more. One whose patterns pass `--query-memory` now fails.
