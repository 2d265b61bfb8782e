# After an outage, a group recorded another group's old values

**Found by.** The outside test of the operator's tools.

**How it showed.** Copies of a recorded series had values up to 90 s old, for good.

**Cause.** The reader and the recording group ended their waits together, and the reader caught up faster.

**Fix.** For up to 2 minutes after an outage, a group goes no further than the checkpoints of the groups that record what it reads by name.

**Test.** `after_an_outage_a_group_stays_behind_the_one_that_it_reads`, which failed before.

**Cost.** Such a reader is later, and reads those checkpoints each second while it waits. Groups that read each other may take the whole 2 minutes.
