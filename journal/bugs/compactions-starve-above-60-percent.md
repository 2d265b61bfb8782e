# A small node above 60% of its memory compacted nothing

**Found by** the outside test of the fixes of memory.

**How it showed.** A node of up to 1 GiB that stayed above 60% of `--memory` compacted nothing, and finished no deletion.

**Cause.** A job waited until the headroom had its whole workspace, a quarter of `--memory`. The headroom ends at 85%.

**Fix.** A job's buffers shrink to the headroom, down to an eighth of the workspace. Its inputs must fit twice that. One that finds no room for 30 s fails, and the next plans are made for the room that there is.

**Test.** `sim::memory::a_node_of_1_gib_that_stays_at_three_quarters_of_it_compacts` failed before. Its engine's jobs always fit, so no test covers the smaller plans. The case was not run again on real nodes.

**Cost.** A node that is short of memory writes smaller files.

**Left.** Above 82% such a node still compacts nothing. A deletion rewrites a segment of spans whole, so one of full size waits until the node is under 72%.
