# A stall of writes left a hole in a rule that reads another

**Found by.** The outside test of clients.

**How it showed.** After 12 s of failing log PUTs, the first rule had all its times and the second lacked some for good.

**Cause.** Unstored input counted as the rule's own error, so the group went on.

**Fix.** A pass counts only once all its samples are stored, and is made again otherwise. That also removes the buffer of 100,000 samples,
which dropped what did not fit.

**Test.** `a_stall_of_writes_leaves_no_hole_in_a_rule_that_reads_another`.

**Cost.** Times are made up for 60 intervals. The buffer had covered a longer outage of writes for small groups, with values that lacked the
senders' records.
