# A repeat was acknowledged before its original could be read

**Found by.** The outside test under stress.

**How it showed.** A sample that was resent just as the slot of its large original was stored got 204, and the next query lacked it.

**Cause.** A repeat waited only while some record was staged. `apply` takes a record off that queue, and then publishes its samples.

**Fix.** A repeat also waits while any write of the table has not had its answer from the log.

**Rejected.** Taking the record off the queue after publishing closes the gap that was seen, but not the next one: the database tells its kept
results of a record only after `apply` has returned, so a query could still have used an older result.

**Test.** `durability::a_repeat_waits_until_the_log_has_answered_for_its_original`, which failed before the fix.

**Cost.** A repeat in that short time waits for one more slot.
