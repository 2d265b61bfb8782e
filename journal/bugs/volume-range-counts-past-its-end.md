# `volume_range` and `patterns` counted lines after their end

**Found by** the outside test of lines.

**How it showed.** 90 minutes in steps of an hour gave 1,400 bytes for 900.

**Cause.** The range was rounded up to whole steps.

**Fix.** The last step is cut at the end, for both.

**Test.** `a_last_step_that_passes_the_end_counts_only_the_lines_before_it`, which failed before.

**Cost.** That step is a second round of tasks.
