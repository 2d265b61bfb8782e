# A restore left a hole in a recorded series for good

**Found by** an outside test.

**How it showed.** A backup had a rule's input and checkpoints, but not the samples since their last flush. After the restore those times stayed empty, and the rule was `ok`.

**Cause.** A restore freezes every recorded time, since any input may be gone. A time with no samples counted as recorded and empty, unless a series had lived just before it. One that had lost only some series was frozen as it stood.

**Fix.** Where only a restore freezes a time, and the recorded samples' own databases come from the backup, stored samples stay and missing ones are added. A deletion, an expiry or a repair still freezes the whole time.

**What cannot be told.** A series that the rule did not give then, and gives now because the backup lacks its input, is added too, as by `absent`. It is what the rule gives over the restored records.

**Test.** `erasures::samples_that_a_backup_lacks_are_recorded_again_and_those_that_it_has_stay`, which failed before.

**Cost.** None beyond those samples. The times were evaluated already.
