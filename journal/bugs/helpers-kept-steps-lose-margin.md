# Steps from a helper node's kept result could outlast a late HA sample

**Found by** a reading of the code in an outside test, and shown by a test of the engine. No wrong answer was seen on running nodes.

**How it would show.** A heavy query has other nodes compute its older steps, and only those have an HA pair. A late sample just outside a step's window changes which replica shows, and the step stays as it was.

**Cause.** The owner learns from a task's statistics how far around it the pair was read. A reply from a kept result reported nothing.

**Fix.** Such a reply reports the margin, and the time from which it rests on the clock.

**Test.** `kept::a_kept_result_reports_how_far_around_it_a_pair_was_read`, which failed before.

**Cost.** None.
