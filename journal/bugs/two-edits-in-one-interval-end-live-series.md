# An edit and a rename within one interval ended a live series

**Found by** the outside test of the operator's tools.

**How it showed.** In 7 of 40 groups a series was absent for 10 s, and a running total began again at 1.

**Cause.** A version leaves its series to a rule that began where it ended. The version between the two loads had no time of its own, and the third began too late to count.

**Fix.** The hand-over goes on through versions that were over before their first time.

**Test.** `an_edit_and_a_rename_within_one_interval_end_no_series` failed before.

**Cost.** None.

**Rejected on paper.** Dating the third version back to the first edit would record a definition for times before it was stored.

**The outside test of this fix** found the same for two renames that each took two requests, in 6 of 60 groups. The version between may now begin up to 10 s from the end of the first. `nor_do_two_renames_that_each_take_two_requests` failed before.
