# After a loss, an HA pair's new samples cannot be read for ten minutes (open)

**Found by** the outside check's scenarios of damage and losses.

**How it shows.** A query of a pair fails by the lost object's name, while its range is within ten minutes of that object's times. Other series answer. No answer is wrong.

**Cause.** Which replica's sample is shown depends on the ten minutes on either side, so the query does need the object. For a pair that scrapes less often than
every five minutes, that is 130 minutes or 50 hours.

**Not fixed.** Passing over the object could show a sample that it would hide, and so give a wrong answer in place of a failure. A selector that names the replica label has no margin.

**Test.** `pairs::known_issue_a_pairs_new_samples_can_be_read_just_after_a_lost_file` is expected to fail.
