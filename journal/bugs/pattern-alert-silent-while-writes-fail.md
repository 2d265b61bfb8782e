# While writes failed, an alert with a pattern of names never fired

**Found by** the outside test of the fix that keeps a waiting group from firing on what it recorded earlier. No release has it.

**How it showed.** After any recording rule, `{__name__=~"(disk|inodes)_full"} > 0` was not sent in 90 s of failing PUTs. `disk_full > 0` was sent after 21 s.

**Cause.** A selector with no plain name was taken to read every metric, and so the recorded one.

**Fix.** Its matchers of names are tried on the recorded names.

**Test.** `a_group_that_waits_fires_on_a_pattern_of_names_that_it_does_not_record`.

**Cost.** Such a rule is parsed once more at each time for which its group waits. One whose selector has no matcher of names still waits.
