# `fsck` missed a file of labels that had been given up

**Found by** the outside test of the fixes of damage and the log.

**How it showed.** After `accept-loss` of a file of labels, `fsck` named it as missing whenever the log had an unflushed sample. Answers were right.

**Cause.** The check of the log copied every file of labels to memory, even the tombstone that stands for a lost one.

**Fix.** A tombstone stays in the list, and is not copied.

**Test.** `fsck_checks_the_log_past_labels_that_were_given_up`, in `e2e::damage`, failed before.

**Cost.** None.
