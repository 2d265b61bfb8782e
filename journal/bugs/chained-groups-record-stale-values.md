# After an outage, a group recorded another group's old values

**Found by.** The outside test of the operator's tools.

**How it showed.** Copies of a recorded series had values up to 90 s old, for good.

**Cause.** The reader and the recording group ended their waits together, and the reader caught up faster.

**Fix.** For up to 2 minutes after an outage, a group goes no further than the checkpoints of the groups that record what it reads by name.

**Test.** `after_an_outage_a_group_stays_behind_the_one_that_it_reads`, which failed before.

**Cost.** Such a reader is later, and reads those checkpoints each second while it waits. It does not wait for a group that reads from it, so those may still give old values, as they can in Prometheus.

**Second fix.** The outside test of this fix found that groups which read each other, or record one name, stood still for the whole 2 minutes and started no alert.
Each waited for the other's checkpoint. A group now waits for none that reads from it, directly or through others: `groups_that_share_a_name_or_read_each_other_go_on_after_an_outage` failed before.

**What did not work.** Storing a checkpoint before each wait ended the deadlock, but the groups caught up by turns, hardly faster than time passes. Leaving out only a group's direct readers missed rings of three.

**Closed** by [revisions.md](../revisions.md): a recorded sample is evaluated again when its input changes, and the mechanism above is gone.
