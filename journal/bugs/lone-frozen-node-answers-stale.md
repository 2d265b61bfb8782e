# A node that was alone on its map answered stale after a pause with its clock

**Found by.** The outside test of the core. The documents had admitted it.

**How it showed.** The only node was paused with its clock, and a replacement acknowledged a line. The first answered without it as it woke.

**Cause.** It had no witness, and did not ask the bucket instead.

**Fix.** [Every query asks the bucket](two-frozen-nodes-answer-stale.md).

**Test.** `sim::freshness::nodes_that_were_frozen_alone_or_all_together_answer_nothing_stale`, with one node in a third of its seeds.

**Cost.** See that entry.
