# A repeat was stored twice in a race

**Found by.** A lead from the outside tests, read in the code, and then shown by a test.

**How it showed.** A retry has one row that needs a look-up in a file, and one that repeats its series' newest sample. While the file is read, that
series gets a later sample. The second row was stored again. Readers drop such a copy, so no answer changed, but `fsck` counted it. With
a sweep in place of the later sample, a conflicting value would have been acknowledged in the same way.

**Cause.** A write remembered which files it had read, but not for which rows. A row that became doubtful later was taken to be in none of them.

**Fix.** It remembers both, and reads a file again for a doubt that is new.

**Test.** `late::a_row_that_becomes_doubtful_while_files_are_read_is_looked_up_in_them_too` counted 5 samples of 4 before the fix.

**Cost.** Another read, in that race only.
