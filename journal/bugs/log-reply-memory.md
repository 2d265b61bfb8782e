# A reply of lines repeated their labels uncounted

**Found by.** The outside test of guards and limits.

**How it showed.** 100,000 short lines under 20 KB of labels took a 1 GiB node to 1.9 GiB.

**Cause.** Entries share their stream's labels in memory, so those were not charged. The worker's reply spells them out for each line, and
was charged only when whole.

**Fix.** Each entry is charged for its stream's labels.

**Test.** `no_worker_builds_a_reply_of_labels_past_the_querys_memory`.

**Cost.** Such a query gets its 422 sooner. It got one before too, if the node lived.

**What did not work.** The first test only expected the 422, and passed without the fix. It now measures the workers' replies.
