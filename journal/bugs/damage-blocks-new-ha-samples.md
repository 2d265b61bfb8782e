# After a loss, an HA pair's new samples cannot be read for ten minutes (open)

**Found by** the outside check's scenarios of damage and losses.

**How it shows.** A query of a pair fails by the lost object's name, while its range is within ten minutes of that object's times. Other series answer. No answer is wrong.

**Cause.** Which replica's sample is shown depends on the ten minutes on either side, so the query does need the object. For a pair that scrapes less often than
every five minutes, that is 130 minutes or 50 hours.

**No fix is possible** that answers every such query. Let the second replica have a sample at 100 s, and a query begin there. In one history the first replica's last sample, in the lost object,
is at 90 s, and hides it. In the other it is at 60 s, and does not. Other series give the object the same times in both, so what is left in the bucket is the same, and the right answers differ.
`pairs::what_a_pair_shows_in_a_range_rests_on_samples_before_it` has both histories. Any answer would be wrong in one, so the query fails.

Some queries could be spared: those in which the first replica has no gap, and no switch is within 200 s. That would be a second statement of the rules for pairs, whose mistakes would be wrong answers, and
was not built. A selector that names the replica label has no margin.

**Test.** `pairs::known_issue_a_pairs_new_samples_can_be_read_just_after_a_lost_file` is expected to fail.

**Since 0.5.0** a pair is [read one window at a time](../ha-by-window.md), and the rules and tests above are gone.
