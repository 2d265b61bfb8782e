# Resolved alerts grew past the node's memory

**Found by.** The outside test of guards and limits.

**How it showed.** With `$value` in a label of 10,000 alerts, a node passed `--memory` in 40 s.

**Cause.** Every resolved alert was kept for 15 minutes, and copied into every checkpoint.

**Fix.** A rule keeps its newest 4 MiB of them. The others are sent once. The script's node then peaked at 356 MiB, in a debug build.

**Test.** `alerts_that_keep_changing_their_labels_are_resolved_and_not_kept`.

**Cost.** Those others are not sent again each minute.

**What did not work.** The test first heard nothing at all: its stand-in for Alertmanager refused bodies over 2 MB.
